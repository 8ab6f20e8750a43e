# After an etcd snapshot, a removed process takes its id back

**Found by** an independent tester of the fixes (a model).

**Symptom.** A node restarts after a snapshot and hangs. etcd is restored, and the node is removed and replaced. When
it resumes, the replacement stops serving. If the snapshot shows the node as stopped, a copy of it also
joins beside the partitioned original, which then serves denied ids.

**Cause.** `FindLastProcess` preferred the snapshot's node record, so `remove-node` recorded the wrong incarnation.

**Fix.** Only the newest cluster record [names a member's process](replaced-node-serves.md). A node record
matters only if it claims that process's vote.

**Tests.** `test_removed_process_does_not_take_its_id_back_after_a_snapshot` and
`test_copy_gets_no_vote_from_a_shutdown_in_an_etcd_snapshot`.
