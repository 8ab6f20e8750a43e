# A cluster on new hosts refuses the nodes that start late

**Found by** an independent tester of the fixes (a model).

**Symptom.** A stopped cluster is restored on new hosts with an empty etcd. With an even node count, the half that
starts after the controller has restored the catalog stays out, and changes are refused.

**Cause.** Since cb60711 the cluster record names each member's process. It does not show their shutdown, because
the controller stopped too. Half of the nodes restore that record, but a process on another host needs a majority.

**Open.** That commit stays, because without it a replaced node served denied ids. A node could record its own
shutdown in its state directory.

**Test.** An expected failure in `tests/test_known_issues_restore.py`.
