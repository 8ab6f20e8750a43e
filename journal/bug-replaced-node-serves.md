# A node that was replaced under its id kept serving denied ids

**Found by** independent testers of the core and of the operator's tools (models).

**How it showed.** A partitioned node was shown as down, and a replacement started with its id. The old
process answered with ids whose denial had been acknowledged: after 7 of 10 denials with three nodes, and
without limit with two.

**Cause.** Acknowledgements and leases count members by id, so the new process acknowledged for the old one.

**Fix.** A process without a disk copy does not join under the id of a member that is registered at another
address and has not shut down, and peers grant no lease to a replaced process. Cost: such a replacement needs
`remove-node` or a new id. A second process with the same address or a copy of the state directory cannot be
told from a restart; with one or two members, a first process that still runs then keeps its lease.

**Tests.** `test_second_process_with_the_id_of_a_member_joins_only_after_its_removal`;
`tests/test_known_issues_catalog.py` shows the rest.

**Second attempt.** A tester of the fix (a model) showed that `remove-node` deletes the record that names the
replaced process, which then got leases again. Peers now grant a lease only to the registered process
(`CatalogSyncTest`). The tester also showed the open case with a host name that moves to a new machine. A
machine identity in the node's record is the next fix to try.
