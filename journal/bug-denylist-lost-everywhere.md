# An index whose denylist no copy has can only be dropped

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a restore onto empty nodes, with an etcd snapshot that was one denial newer than the store's
backup, queries, `deny`, `allow` and builds failed.

**Cause.** Every update reads the previous revision, and no command replaces a denylist as a whole.

**Fix.** None yet. Refusing queries is right while the denied ids are unknown, so recovery needs a new command that
gives them up. The runbook now has an order of restoring that avoids the case.

**Tests.** `test_ids_can_be_denied_again_after_every_copy_of_the_denylist_is_lost`, an expected failure.
