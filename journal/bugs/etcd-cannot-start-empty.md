# The runbook could not start etcd empty

**Found by** an independent tester of earlier testers' leads (a model).

**Symptom.** With the deployed `etcd.yml` and no data, every member exited with `cannot fetch cluster info
from peer urls`.

**Cause.** The installation ends by removing `initial-cluster`, so that one member without data cannot vote.
The runbook did not undo that.

**Fix.** The runbook has the command that restores the line, and removes it again afterwards.

**Test.** `tests/test_etcd_runbook.py`.
