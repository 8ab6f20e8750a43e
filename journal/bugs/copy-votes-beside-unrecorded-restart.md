# A copy of a node voted beside a process that had restarted while etcd was full

**Found by** a developer (a model), while fixing [a related bug](unconditional-claim-with-full-etcd.md).

**Symptom.** One of two nodes restarted while etcd's quota was exhausted, and was then paused. Once etcd had space, a copy started with
its `node.id`, and `deny` succeeded although the paused process held a lease without that denial.

**Cause.** The restarted process could only delete its predecessor's record. The copy found the named process stopped and no
record, which is also what an emptied etcd shows, so it claimed the vote.

**Fix.** Each node record is written together with the empty key `serving/registered/ID`. A loss of etcd and `remove-node` take both,
and a restart without space deletes only the record. A process that finds the key alone claims the vote only if it holds the member's
state directory. It stores `follows_unrecorded_restart` in its record and state directory, because its own registration
removes the evidence. A process also deletes its own record if that lacks its claim.

Treating every missing record as evidence was rejected: a cluster that moves to new hosts with an empty etcd would then need `--force`.

**Cost.** One more empty key for each node. If a node that restarted while etcd was full moves to another state directory before a leader has
named it, the other members must evict it first; with one or two members, changes need `remove-node --force`. A node that has not
registered since etcd lost its data does not serve while etcd is full.

**Remaining.** If etcd also loses its data before the copy starts, the evidence is lost, as is
[that of any restart that only etcd recorded](../../docs/internals/catalog.md#one-vote-for-each-node-id).

**Tests.** `test_later_copy_gets_no_vote_beside_an_unrecorded_restart`, and
`CatalogSimulationTest.NoUnrecordedProcessServesWithoutAnAcknowledgedChange`, which also finds the bug when the key is deleted.
