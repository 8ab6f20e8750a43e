# The loss of the last acknowledged write went undetected

**Found by** the design of the head's second record, and shown by a test (a model).

**Symptom.** The leader and all nodes were killed just after a write, or etcd was lost too. With the newest segment deleted, the cluster served without
that write and assigned its revision again.

**Cause.** Outside its segment, the write was only in RAM until the leader's next copy to etcd, and then only there.

**Fix.** [etcd and the acknowledging node's state directory](../lost-log-objects.md#recording-the-head-before-the-acknowledgement) record the head before the
acknowledgement. Concurrent calls share each record.

**Cost.** One commit of etcd and one `fdatasync` in each write. In the medians of three noisy runs, one caller's write took 6.7 instead of 3.3 ms, and 32 callers made
2,516 instead of 2,965 calls a second. A write waits for up to 1 s if etcd or its node's state directory stalls, and is then acknowledged without that record.

The first fix waited for etcd's own timeout. An independent test (a model) showed that one paused follower of three then stalled all writes for 3 s. The record is now written on
another thread, and once it is 1 s late, no call waits until it has ended.

The same test showed that the other restarted nodes still answered from the shortened log for 9 s after they had learned of the loss. A node that has received no write from a leader
now refuses the index as soon as it finds a segment missing, which took 0.4 s in one run.

**Limits.** [No protocol detects](../lost-log-objects.md#what-no-protocol-detects) the loss while no record is reachable, as before the acknowledging node has reported.

**Tests.** `test_either_record_of_the_last_acknowledged_write_shows_its_loss`, `test_node_that_learns_of_a_lost_end_from_another_refuses_queries_at_once`, `HeadFileTest`, `HeadRecordTest`.
