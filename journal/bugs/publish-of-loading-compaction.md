# `publish` of a loading compaction of the standby succeeded without serving it

**Found by** an independent test (a model), in a recorded history.

**How it showed.** `versions` listed the compaction as `loading`. `publish` of that number waited and exited with 0, but the version became the standby.

**Cause.** The command counted as the repetition of [a refused compaction](refused-compaction-serves-old-build.md), although this one needed none.

**Fix.** If a loading compaction will not get the requested role, the command is refused and names the version that has those rows.

**Cost.** None.

**Tests.** `PublishingALoadingCompactionOfTheStandbyIsRefused`.
