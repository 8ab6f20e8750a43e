# A repeated build could not replace a version whose objects were lost

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The new, intact version stayed `loading`, or was refused with the old version's error.

**Cause.** Equal builds have equal shard ids, and a node read a shard only from the first version that had it.

**Fix.** After a failure, a node tries the next loaded version with that shard. A failure from before the node had the
new manifest no longer refuses the publication.

**Cost.** None.

**Tests.** `test_repeated_build_replaces_a_version_whose_objects_are_lost`.
