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
