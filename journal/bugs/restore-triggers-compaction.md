# Every loaded version was compacted after a restore

**Found by** an independent test of the recorded bugs (a model).

**How it showed.** Once the retention period had passed, both versions of an index with two writes were compacted.

**Cause.** The compactor took a difference of revisions for a number of calls, but revisions jump after a restore.

**Fix.** Nodes report the calls that they have applied, which bounds that number.

**Cost.** Nodes of 0.5.0 report none, so a long log triggers no compaction until one node of the version is upgraded.

**Tests.** `CompactionPolicyTest.AJumpOfTheRevisionsIsNoLongLog`.
