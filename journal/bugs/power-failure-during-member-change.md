# Two of three nodes answered no query after a power failure during a change of the members

**Found by** a randomized test of power failures (a model), in 2 of 12 of them.

**Symptom.** All processes were killed while one of three nodes was being evicted or added again. That node and one other rebooted, and refused every query until the third returned.

**Cause.** During such a change, a quorum must hold among the old and the new members. The three accepted only the store and a majority, since their read quorum ignores a rebooted vote. That
rule was then applied to the two as well, whose majority includes the node that was down.

**Fix.** One of two members suffices there, as it does for their read quorum. A cluster whose members are not changing is unaffected.

**Also found.** `deny` waits while two of three nodes are cut off from etcd, if the leader and the third node restart. The two know neither new process, so they
[ignore the new term](../catalog-protocol.md#starting-a-node-or-a-leader), and read the store only if they lack a lease. Queries continue, and changes resume with the connection. That was not changed.

**Test.** `TwoOfThreeNodesServeAfterAPowerFailureDuringAChangeOfTheMembers`.
