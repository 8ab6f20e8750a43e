# Leases without a leader, in linear traffic

## Problem

Without a leader, each node called every other once a second, and each message listed every index twice. With 100 nodes on one
machine that took 16.7% of a core on each. With a leader, each response listed nearly all members as silent, and each request
all of their incarnations.

## Options

| Option | Result |
| --- | --- |
| A committee of five voters | Not built: the loss of three particular nodes and the controller would stop 100 |
| Any node passes on its lease | Unsafe. The leader skips its wait for a node that a write quorum has not heard from, but that node may hold a lease through a third. The simulation finds this as `kDelegateEveryGrant` |
| The same, and the leader waits for every node's report | Not built: a leader of 0.4.0 does not |
| **Only from the grants of nodes without a leader, which then report nobody as silent** | Chosen. The leader's rule is unchanged, and nodes of 0.4.0 give no such grants, so their peers call them directly |

A delegate passes on only the rest of its lease, and only to a node with the same cluster record. The requests of the other
nodes are its quorum, so it makes no calls of its own.

In the simulation, 40 s without a leader and with the failure of a delegate take 11.6 messages a second for each of 10 nodes,
and 11.8 for each of 30. Calls to every peer would take 18 and 58. [docs/benchmarks.md](../docs/benchmarks.md#control-plane) has
the CPU time on real processes.

Versions are sent as differences from one that the receiver has. An earlier step sent only a digest of equal versions, which
left every message after a change with an entry for each index.

On 30 real nodes that shared two cores of a busy machine, the loss of the controller raised a node from 2.5% to 5.1% of a core
before, and failed 6 queries. It now raises the mean to 2.7% and each delegate to 6.0%, and fails none. One run each. A
delegate spends over 90% of that outside flashvec's own code, in gRPC and the kernel. Calling it half as often would leave a lease
only 1.5 s after the failure of the other one, so that was not built.

With 100 nodes a delegate reaches 17% to 21% of a core, which every node used before. Spreading that needs a tree of delegates that
aggregate the grants, which was not built.

**Nodes without a lease** still polled every peer four times a second. When 100 nodes started on two cores, etcd stopped answering,
and after four minutes only 8 had ever held a lease. A node now makes at most about 50 such calls a second, and one that waits to become a
member calls only the delegates. That start was not repeated; on 20 cores, 100 nodes start normally.

## Checks

- All seeded fault mixes pass with their former seeds, and still find the fourteen earlier planted bugs. A new mix has nodes that
  reach only one peer, and finds two more.
- Five nodes went from 0.4.0 to this code in three steps. The controller was paused for 12 s after each, and no lease lapsed.

**A node that cannot write its disk** delays no command, if it reports the change after the quorum had it. That rule was
reviewed again: a successor with the old disk needs a read quorum after its start, which has the change. The former simulation
made one disk unwritable at the start, and soon repaired it. A new mix does so throughout, without a violation in 300 seeds.
It is weak evidence: 300 seeds did not find a planted bug that counts an unsaved change in the write quorum.
The deterministic `AnUnwritableDiskDelaysNoChangeAndCountsInNoWriteQuorum` does fail with that bug.

**Cost.** For 5.5 s after any gap in the leader's grants, a command waits for a dead node again. A minority that has lost the leader
while the others have not gets no delegated lease, and calls all peers.
