# With `etcd.user`, a restore of etcd never completed

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Every etcd call of the running controllers and nodes timed out, and commands failed until all were
restarted.

**Cause.** A token holds a Raft index, for which etcd waits before it validates the token. A restore resets the index,
and the client renewed its token only after a rejection.

**Fix.** A timeout discards the token.

**Cost.** One more authentication after each timeout.

**Tests.** `test_catalog_is_restored_after_the_loss_of_an_etcd_with_authentication`.
