# A stopped local cluster could not restart after a port was taken

**Found by** a developer (a model).

**Symptom.** `cluster up` failed because a process could not listen.

**Cause.** The ports are ephemeral, and were chosen and reserved only when the cluster was created.

**Fix.** `cluster up` reserves a stopped cluster's ports again, and replaces those in use in its files, with a
warning. **Still open** for a peer port of an etcd with several members, whose data records it.

**Test.** `tests/test_local_cluster_ports.py`, and an expected failure in `tests/test_known_issues_nodes.py`.
