# One upsert into an 8-bit index aborted every worker

**Found by** an independent test (a model).

**Symptom.** After an upsert with the component 13.5 into an `int8` index, each worker that took the compaction's repack
task failed a `CHECK`, until none was left.

**Cause.** The merge widened the rows to float32, but the compaction kept the codec's `raw_type`. A task could also lose
25 workers before its build failed.

**Fix.** The compaction trains new lists if the element type no longer matches `raw_type`. A task fails its build once 4
workers have died during it, plus one for each percent of the build's attempts that were wasted. A fixed limit of 4
would fail builds on a pool with frequent preemption. A worker that returns or reports its shutdown does not count,
because one partition can end an attempt and both of its backups.

**Cost.** One training for such an index. A build that has wasted no attempt fails if one task loses 4 workers to
`SIGKILL`.

**Tests.** `TrainsNewListsForAValueThatByteListsCannotHold` and `TaskThatKillsItsWorkersFailsAfterFour`.
