# One protocol for the catalog

## Problem

Fault histories showed commands that exited with 0 and were then ignored by a cut-off node, lost with etcd,
or run twice. The catalog lived in etcd with a trailing copy in the store, and each fault had its own patch.
[docs/internals/catalog.md](../docs/internals/catalog.md) has the result; this file has the choices.

## Options

None of the rejected designs was built; each fails a requirement on paper.

| Decision | Rejected | Reason |
| --- | --- | --- |
| Leases from half of the nodes, or from the leader | From etcd | Serving would end with etcd, and an old etcd would renew a stale node |
| | From peers only | The survivors of a lost majority would stop although a controller is up |
| | From a majority | Two nodes, or two of four, would stop after a failure |
| The second durable copy is on a majority of the nodes | A synchronous write to the store | Rollback must work without the store |
| A new leader needs half of the nodes | etcd and the store agreeing | After a rollback with the store down, an old etcd agrees with the store |
| Nodes pull records from peers | Peers report only versions | If etcd failed during a change, the nodes without it would refuse until etcd returned |
| Records are ordered by term and count; a term has 32 random bits and is first saved on a read quorum | Counts with a jump | An unacknowledged write on a cut-off node could outrank a later acknowledged one |
| Joint quorums while members change | Members are the registered nodes | Growing from two nodes to five would let the old two serve alone |
| `remove-node --force` without a majority | Trusting the etcd lease | One of two nodes serves alone by design, so only the operator can know that it has stopped |
| Request ids in the changed record | An expected epoch | Concurrent denials would fail each other |
| Raft among the nodes | | It replaces etcd's ordering, which works, and still needs the leases |

Deleted: peer epochs in every shard request and response, the epochs in node records, `WaitForEpoch`, the
"etcd is behind the nodes" check, the two kinds of waiting for a restore, the list of commands that work
without the store, the initialized flag, and the fallback to an older backup.

Kept, against the first plan: the jump of 1,000 after a restore, because a client can see an epoch before it
is acknowledged and then sends it as `min_epoch`; and the etcd revision tracker, which also protects the
build records, of which there is no other copy.

## Measurements

One run each, on a shared 32-core machine with a load average of 20 to 60, four nodes and 10,000 vectors.

| | 0.2.0 | Now |
| --- | --- | --- |
| `rollback`, median of 20 | 8 ms | 24 ms |
| `deny` of one id, median of 20 | 30 ms | 51 ms |
| `rollback`, `publish`, `deny` of 999,000 ids, just after a node is paused | | 5.4, 5.1, 6.0 s |
| The next command | | 16 to 22 ms |

The added steps are the probe, a sync of each node's disk and the store's copy. A node that has been silent
toward a write quorum and the leader for 5.5 s holds no lease, so only the first command waits.

**Idle cost.** At first every node called every other once a second. On 40 nodes that raised an idle node
from 1.3% to 7.4% of a core, where the guess had been 1% more. Nodes now call each other only every 15 s
while the leader's grants arrive: 2.2% of a core.

**Overload.** Three nodes pinned to one core got 60,000 queries/s for 12 s, through gRPC and then the native
transport, with the controller paused for 9 s of each. No lease expired, although the gRPC queries had almost no goodput.

**Rolling upgrade** from 0.2.0 under load, controller first: no query failed.

## Simulation

600 seeds of 150 s acknowledge 27,707 changes under faults with no violation; a search of 5,000 seeds found
none either. The first seed that reveals each planted bug:

| Bug | Seed |
| --- | --- |
| Acknowledging without waiting for leases | 2 |
| A deposed leader grants leases | 2 |
| A lease starts when the grant arrives | 27 |
| A replaced view keeps its lease | 0 |
| Reporting a change without saving it | 24 |
| Recovering without the nodes' records | 1 |
| Changing the members in one step | 232 |
| A clock at half speed | 3 |

The first fault mix missed the membership bug in 300 seeds; twice as many partitions found it. Faults now
also follow writes of the cluster record immediately. One further planted bug was not found in 1,000 seeds:
omitting etcd's last confirmation before an acknowledgement. It matters only if a successor is established
but hears from no node of the write quorum. `FleetManagerTest.ADeposedLeaderChangesNothing` covers that step.
The simulation has one index and no denylist objects, and its leader loop is a model of `CatalogLeader`.

## What cluster tests found that the simulation could not

- A term's threads, blocked on a black-holed store, delayed the same controller's next term by over 30 s.
  Each term now stops on a thread of its own.
- Publishing the standby version waited 30 s for a node that had never loaded it.
- A node cut off from etcd learned of a new version from its peers, but not who had loaded it. It now falls
  back to the placement.
- A repeated `publish` reported the result of a later publication of the same version.
