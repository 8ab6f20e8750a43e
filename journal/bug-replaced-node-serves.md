# A node that was replaced under its id kept serving denied ids

**Found by** independent testers of the core and of the operator's tools (models).

**How it showed.** A partitioned node was shown as down, and a replacement started with its id. The old
process answered with ids whose denial had been acknowledged: after 7 of 10 denials with three nodes, and
without limit with two.

**Cause.** Acknowledgements and leases count members by id, so the new process acknowledged for the old one.

**Fix.** A process without a disk copy does not join under the id of a member that is registered at another
address and has not shut down, and peers grant no lease to a replaced process. Cost: such a replacement needs
`remove-node` or a new id.

**Tests.** `test_second_process_with_the_id_of_a_member_joins_only_after_its_removal`.

**Second attempt.** A tester of the fix (a model) showed that `remove-node` deletes the record that names the
replaced process, which then got leases again. Peers now grant a lease only to the registered process
(`CatalogSyncTest`).

**Third attempt.** The tester also showed that an equal host name, or a copy of the state directory, passed for a
restart. A node's record now has its boot id, PID namespace, machine id, network devices and the identity of its locked
state directory, and [a restart needs evidence](../docs/catalog.md#one-process-for-each-node-id). Without it, the new
process waits for `remove-node`, or for a majority of other members to end the old lease. A replaced process no longer
takes its record back when the partition ends. `tests/test_node_replacement.py` and `ProcessLocationTest` show it;
reboots are tested only with constructed records.

A tester of that attempt (a model) showed three gaps. A removed process that resumed beside its replacement shared the
id, so the cluster record now keeps the removed incarnations. A replaced process got an unlimited lease once two members
remained, so it now stays without one and peers refuse it. A restart skipped the wait for the old lease, which is now in
the node's record. A further tester (a model) showed that a removed process without etcd never learned of its
replacement, so a process that the cluster record lists as removed holds no lease.

Cost: after a crash, a node of a cluster of one or two that moves to other hardware needs `remove-node --force`, and so
do hosts that are all restored on new machines beside an etcd snapshot.

**Limits.** A block-level clone with the same or no visible network devices has exactly the inputs of a rebooted
machine, which must join. The cluster record keeps each member's process for after a loss of etcd, but a replacement
that starts while etcd is still empty joins unchecked: the leader needs its registration to recover. The next fix to try
is to withhold its acknowledgements until the check can run. `tests/test_known_issues_catalog.py` shows that case.
