# After an etcd snapshot, a removed process takes its id back

**Found by** an independent tester of the fixes (a model).

**Symptom.** A node restarts after a snapshot and hangs. etcd is restored, and the node is removed and replaced. When
it resumes, the replacement stops serving. If the snapshot shows the node as stopped, a copy of it also
joins beside the partitioned original, which then serves denied ids.

**Cause.** `FindLastProcess` prefers the snapshot's node record, so `remove-node` records the wrong incarnation.

**Open,** and no fix was tried. A leader that restores a newer cluster record could delete the node records without a
lease whose incarnation differs from it.

**Test.** An expected failure in `tests/test_known_issues_restore.py`.
