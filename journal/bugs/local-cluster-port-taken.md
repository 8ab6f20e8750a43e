# A stopped local cluster could not restart after a port was taken

**Found by** a developer (a model).

**Symptom.** `cluster up` failed because a process could not listen.

**Cause.** The ports are ephemeral, and were chosen and reserved only when the cluster was created.

**Fix.** `cluster up` reserves a stopped cluster's ports again, and replaces those in use in its files, with a
warning. The data of an etcd with several members records their peer ports, so `cluster up` also updates
those records. Two members communicate if either has its old port. If none has, there is no quorum for the
update, and the error names the ports.

**Test.** `tests/test_local_cluster_ports.py`.
