# A controller on a restored backup commanded the original nodes

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A copy of etcd and the store was started to test a backup. `drop` in the copy dropped the
original cluster's index, whose objects were then deleted.

**Cause.** The snapshot has the nodes' addresses and incarnations, and a node merged the records of any sender
that knew its incarnation. The copy has the same cluster id.

**Fix.** A node learns a term only from its own etcd or a peer, and ignores the records and grants of a
controller of any other term. Cost: a new leader needs one node that reaches etcd.

**Tests.** `test_controller_of_a_restored_backup_does_not_command_the_original_nodes` and
`ClusterIdentityTest.ANodeObeysOnlyAControllerWhoseTermItsEtcdHasShown`.

**Second attempt.** A tester of the fix (a model) showed that the copy's leader merged the original's next
term from a node's response, and was then obeyed. A leader now sends records and grants only under a term from
its own etcd (`ALeaderSendsNoRecordsUnderATermThatItsEtcdLacks`).
