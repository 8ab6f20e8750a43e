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

## The rules in detail

These are the rules of release 0.5.0.

Later commands do not wait for it again. Nor do they wait for a node that serves the change but cannot write it to its
disk, although that node does not count in the quorum.

### Invariants

1. **Durable.** An acknowledged change survives the loss, or the return to old contents, of any one of etcd, the store's
   replica and a node's disk. A process that cannot establish the newest catalog says so, and neither serves nor leads.
2. **Applied.** No query that starts after the acknowledgement is answered without the change.
3. **Available.** A node serves while it reaches the leader or a read quorum. A change needs etcd, a controller and a
   write quorum.
4. **At most once.** A repeated request id changes nothing.

With three or more members, these also hold while one member has clones.

The protocol assumes that no machine's `CLOCK_BOOTTIME` runs over 10% faster than another's. That clock counts a paused
process and a suspended machine, and leases do not use the wall clock. A hypervisor that hides a pause from the guest's
clock breaks the assumption: the resumed node may answer for the rest of its lease.

### Members and quorums

The nodes that vote are the *members*, which the cluster record lists. More than half of them are a *write quorum* and at
least half a *read quorum*, so the two always share a member.

| Members | 1 | 2 | 3 | 4 | 5 | 40 |
| --- | --- | --- | --- | --- | --- | --- |
| Read quorum: serving without a leader, or starting one | 1 | 1 | 2 | 2 | 3 | 20 |
| Write quorum: a change | 1 | 2 | 2 | 3 | 3 | 21 |

The leader adds every node that answers it. It evicts one after `controller.node_replacement_delay_s`, or on
`remove-node`. Until such a change is acknowledged, each quorum must hold among both the old and the new members, and
only nodes in both serve. Placement, publication, build sizes, `status` and the metrics count a node only while it is a
member, holds its leases and answers the leader.

Reserving, registering and cancelling a build's version change no answer. They are acknowledged once they are in etcd and
the store, so a build needs no write quorum until it publishes.

### Leases

The leader calls each node twice a second. Each message has the versions of the sender's records, as their difference from
versions that the receiver has, and echoes a time of the receiver's clock. A node may serve for 4 s from that time if it has
all versions of a read quorum, which may include itself, or of a leader that etcd confirmed within the last second. The
leader's wait of 5.5 s covers both periods and the clock error.

Without a leader, as in an outage of etcd, every node calls the first two members that answer, the *delegates*, twice a
second. A delegate thereby hears from a quorum, and passes the rest of its own lease on. A node calls all others only if
less than 1.5 s of its lease remain. So the traffic grows with the nodes, and not with their square or with the indexes.

A command skips its wait for a failed node only if a write quorum has not heard from it for 5.5 s. A node that has lately
supported a delegate's lease cannot know who holds that lease, so it gives no such report.

### Starting a node or a leader

Each record carries its leader's *term* and a change count. Any two replicas merge by keeping the higher pair.

A starting process merges etcd, the store and all members. After 3 s, etcd and a read quorum of members with a catalog on
disk suffice, together with the store or a member that has already started. A node may instead take the leader's catalog.
If an object in the store is corrupt, its key names a version that another source must reach. Nodes also keep the
denylists, and supply one that the store cannot.

A new leader then chooses a term above all that it has seen. The term is at least the Unix time, which orders it after
those that a restored backup lacks. Once a read quorum has saved the term, the leader restores the records that etcd
lacks. If a returning node brings an index of which a restored store has no version, the leader unpublishes it and keeps
its denials.

Nodes accept a term only from their etcd, their store, a peer, or a leader that names a peer process which has saved it. They ignore any
other controller, such as one on a restored copy of etcd.

A leader ends its term whenever etcd is behind any replica. It also reports in etcd when it reaches no write quorum, or
cannot read or write the store. A standby controller that reaches more then takes over within about 20 s.

### One vote for each node id

Two processes can have the same `node.id`, for example when a node that is only cut off is replaced. If both voted, two
quorums could share an id without sharing a process. The cluster record therefore names one process for each member. A new
process gets the vote in one of three ways:

| Condition | The new process |
| --- | --- |
| It has evidence that the named process has stopped, and so has every other that claims the vote | Claims the vote in its node record in etcd. This needs no leader, unless it ran beside the named process and may have missed changes |
| The other members have a write quorum | Is added after they have evicted the member, which takes about 6 s |
| Otherwise | Serves without a vote. Changes that need it are refused until `remove-node NODE --force` gives it the vote, or the earlier process returns |

The evidence is one of these:

- etcd, the cluster record or the state directory shows a shutdown.
- The earlier process ran in this boot, and has released its pid or the lock of this state directory.
- The machine has rebooted: the boot id is new, the state directory is the same, and the network devices are not
  different ones. A directory is identified by its inode and creation time, which a copy of its files does not keep.

A process without a vote does not register while another holds the id's lease in etcd, and one that was replaced never does.

### Without a write quorum

If the members have had no write quorum for 5.5 s, the leader also grants leases to nodes that wait to join or are unfenced.
Until they have a full vote, every acknowledgement takes 5.5 s.

A majority of all nodes can replace the members that have shut down, or have exited on the leader's machine, during the
leader's term. `remove-node` needs such a shutdown, or `--force`. If the other members would still lack a quorum, the
removed node counts towards the one that evicts those that are down.

### While etcd is full

A full etcd cannot record a claim, but accepts deletions. The process that holds the named one's state directory deletes the
earlier node record instead, and votes. The key `serving/registered/ID` stays, and distinguishes that deletion from a loss of
etcd. A process in any other directory cannot claim the vote if it finds etcd full, or that key without a record, and neither
can its successors.

Peers and the leader then call the named process's address, where the new process answers. Its messages carry its node
record, from which the peers route queries.

### Cluster id

A wrong setting can point a process at another cluster's etcd or store. The first leader therefore draws a random id, and
writes it to the store's object `cluster-id` and then to the cluster record. Every later record and message carries it.

| Source | Rule |
| --- | --- |
| etcd, a state directory, the store or a peer with another id | Nothing is merged, written or deleted, and the process logs the setting at fault. A node does not join, and a controller does not lead |
| A store that is missing or has no `cluster-id` | It is unavailable. A leader creates a missing directory only if etcd and all registered nodes, at least one, have no catalog |
| A replica without an id | It is accepted if it has no newer record, which holds for every replica from before the id was assigned |
| etcd without an id | The leader takes the id of a node that agrees with the store or, after 3 s without the store, of any node |
| A catalog that only the store shows | It may be another cluster's, so the leader waits until `remove-node --force` has given up each member's replica |
| A worker | It gets the id from the leader, and takes no task while its store has another |

### Code and simulation

| File under `src/` | Role |
| --- | --- |
| `catalog/replication/catalog_replica.cc`, `catalog_replica_leases.cc`, `leader_rules.cc`, `membership.cc`, `process_succession.cc` | The decisions, without I/O or clocks |
| `catalog/replication/catalog_sync.cc`, `catalog_store.cc` | gRPC, and the store's replica |
| `control/fleet/catalog_leader.cc`, `serve/state/node_catalog.cc` | The leader's and a node's threads |
| `catalog/testing/catalog_simulation.cc` | The same decisions in a seeded cluster of 1 to 6 nodes |

The simulation injects crashes, pauses, partitions, one-way cuts, delayed messages, clock drift, deposed leaders, reboots,
clones, unwritable disks, a full etcd, and old or empty contents of etcd, the store and disks. After every step it checks that each process
with a lease has every acknowledged change. It must also find each of sixteen planted bugs. For a longer search:

```sh
FLASHVEC_SIMULATION_SEEDS=10000 out/release/bin/catalog_test --gtest_filter='CatalogSimulation*'
```

One fault mix goes beyond the invariants: it copies the state directories of several nodes, also in clusters of one or two.
It ignores a change that etcd, the store and such a copy all lacked at once.

### Restores

A snapshot that is newer than the store's backup can name a denylist that no copy has. Nodes that move to
new hosts without a shutdown serve, and a refused change names those that need `remove-node --force`.

A build that a snapshot shows as unfinished fails unless the restored index has its version or its cancellation.
Of the builds that etcd has lost, `flashvec builds` lists only those of retained
versions, without their stages and durations.

A restore advances epochs, denylist revisions and version numbers by 1,000, because a client may
have seen those of an unacknowledged change. If every state directory is empty or a restored copy, the store may be a backup of
any age. Epochs and denylist revisions then advance to at least the Unix time in milliseconds, and version numbers to that in
seconds, and every new index starts from those values. Delete the state directories before restoring a backup: files or disk snapshots that are restored in place look like
a restart, and clients that saw later epochs must then be restarted.
