# Optional replicas of standby versions stopped the daily publications

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With default options on nine nodes, a second model tag or the loss of a zone made every later build fail with
`too little drive space`, although the required replicas of all versions fit.

**Cause.** Each version takes up to a quarter of the drives, partly for replicas beyond `controller.replicas`. No publication
could reclaim those.

**Fix.** If a version fits only without them, the standby versions of all indexes give up the optional replicas whose space it
takes. Each shard keeps `controller.replicas`, preferring ready ones and then distinct zones. The records that give space are
written first. Served versions and canaries are exempt: one shard may be on every node, so they would lose most of their throughput.

**Cost.** A rollback to such a version has fewer replicas until space is free.

**Test.** `StandbySpaceTest`. Both of the tester's cases now publish every build.
