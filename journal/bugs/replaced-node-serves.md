# A node that was replaced under its id kept serving denied ids

**Found by** independent testers of the core and of the operator's tools (models).

**How it showed.** A partitioned node was shown as down, and a replacement started with its id. The old
process answered with ids whose denial had been acknowledged: after 7 of 10 denials with three nodes, and
without limit with two.

**Cause.** Acknowledgements and leases count members by id, so the new process acknowledged for the old one.

**Fix.** A process without a disk copy does not join under the id of a member that is registered at another
address and has not shut down, and peers grant no lease to a replaced process. Cost: such a replacement needs
`remove-node` or a new id.

**Tests.** `test_second_process_with_the_id_of_a_member_votes_only_after_its_removal`.

**Second attempt.** A tester of the fix (a model) showed that `remove-node` deletes the record that names the
replaced process, which then got leases again. Peers now grant a lease only to the registered process
(`CatalogSyncTest`).

**Third attempt.** The tester also showed that an equal host name, or a copy of the state directory, passed for a
restart. A node's record now has its boot id, PID namespace, machine id, network devices and the identity of its locked
state directory, and a restart needs evidence. Without it, the new
process waits for `remove-node`, or for a majority of other members to end the old lease. A replaced process no longer
takes its record back when the partition ends. `tests/test_node_replacement.py` and `ProcessLocationTest` show it;
reboots are tested only with constructed records.

A tester of that attempt (a model) showed three gaps. A removed process that resumed beside its replacement shared the
id, so the cluster record now keeps the removed incarnations. A replaced process got an unlimited lease once two members
remained, so it now stays without one and peers refuse it. A restart skipped the wait for the old lease, which is now in
the node's record. A further tester (a model) showed that a removed process without etcd never learned of its
replacement, so a process that the cluster record lists as removed holds no lease.

**Redesign.** Further testers (models) showed that a copy joined unchecked while etcd was empty, and
[two](snapshot-hides-current-process.md) [more](moved-cluster-refuses-late-nodes.md) gaps. All had one cause:
quorums counted ids, and safety rested on one check at the start, against an etcd that may be old. Now the cluster record
[names the process that votes](../../docs/internals/catalog.md#one-vote-for-each-node-id), and every lease and acknowledgement checks
that name. A process that may be running loses its vote through the ordinary eviction, whose joint quorum was already
simulated. This deleted the admission check, the list of removed incarnations, the fencing state of a starting node and
the peers' lists of replaced processes. An empty replacement joins without `remove-node` again, as in 0.3.0, and a node
that restarts while etcd is full serves again.

Rejected: a list of all processes that may be running, for which the leader waits. It fails whenever an entry is lost,
whereas a lost name only withholds a vote.

**Cost.** Each restart writes the cluster record. Commands take 5.5 s just after a machine has rebooted without a
shutdown, or a node was upgraded from 0.3.0. If the other members have no majority, changes need `remove-node --force`
after a crashed node has moved to other hardware.

**Tests.** `tests/test_node_replacement.py`, and the simulation with copies of nodes on two spare machines. Two of its
first 5,000 seeds lost a change, both with one node after etcd, the store's copy and the voter's disk were all lost or old.
That is [beyond the promise of durability](simulation-loses-change.md).
Seed 8,880 then showed a real gap: a copy that had waited without a vote took it after the original's shutdown and a loss
of etcd, without the latest change. Such a process now votes only once the leader names it.

**Limits.** A block-level clone with the same or no visible network devices has exactly the inputs of a rebooted
machine, which must vote. Requiring the same address would block changes after a power failure wherever addresses are
dynamic. The original's lease now ends unless it is cut off together with half of the members, which with one or two
members it is alone. `ACloneEndsTheLeaseOfTheOriginalUnlessThatIsAReadQuorum` shows both outcomes. Likewise, a restart that only a lost etcd
recorded leaves no trace by which a copy from before it could differ from a cluster that has moved.
`tests/test_known_issues_restore.py` shows that case.
