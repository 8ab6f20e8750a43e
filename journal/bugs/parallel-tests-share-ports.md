# Parallel tests could take each other's ports

**Found by** a developer (a model), when `test_daily_job.py` failed once with a port in use.

**Cause,** from reading. A stopped cluster's ports are free, so the kernel can give one to a new cluster. A
reservation allows reuse until its server listens, so both clusters can then hold it. A port that is replaced
instead breaks a test that keeps its client across the restart.

**Fix.** Each pytest worker has its own network namespace, if it runs as root, as in CI. A user whose two
clusters collide in this way gets an error, and the next `cluster up` replaces the port.

**Test.** `test_pytest_worker_does_not_share_the_ports_of_another_process`. The collision itself was not reproduced.
