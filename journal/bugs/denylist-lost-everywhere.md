# An index whose denylist no copy has can only be dropped

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a restore onto empty nodes, with an etcd snapshot that was one denial newer than the store's
backup, queries, `deny`, `allow` and builds failed.

**Cause.** Every update reads the previous revision, and no command replaces a denylist as a whole.

**Fix.** Refusing queries is right while the denied ids are unknown, so the operator must supply them:
`deny --replace-lost-denylist`. The option acts only if the store reports the object as missing or damaged and no node
supplies it. It is refused while a node that is down has a copy, and while any member is down, since a tester (a model)
showed that a restored etcd hides such a copy. A plain `deny` names the object, its size and the option.

**Tests.** `test_ids_can_be_denied_again_after_every_copy_of_the_denylist_is_lost`.
