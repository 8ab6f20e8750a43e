# A leader that could not write to the store kept its term

**Found by** an independent tester (a model) who read the source, and reproduced by a developer (a model).

**How it showed.** With a read-only store on the leader, `deny` failed for 90 s beside a healthy standby.

**Cause.** The connectivity probe only read the store.

**Fix.** After a failed write, the leader's probe writes and deletes the object `write-probe`. A standby takes over
only if it can write that, so a store that is full for all causes no change of leader.

**Cost.** None while writes succeed.

**Tests.** `test_standby_replaces_a_leader_that_cannot_write_to_the_store`.
