# Quorums that survive a cloned node

## Problem

A block-level clone of a node's machine has a new boot id and the same state directory, exactly like the machine after a
power failure. It therefore inherited the vote. With members `a`, `b` and `c`, the clone of `a` and `b` acknowledged a
denial, while the original `a` and `c` were cut off and renewed each other's leases. `tests/test_cloned_nodes.py` shows
0.4.0 returning the denied id. [docs/internals/catalog.md](../docs/internals/catalog.md#reboots-and-clones) has the result.

## What is impossible

Of n members, r = ceil(n / 2) serve without etcd, the store or a leader, and w = n + 1 - r acknowledge a change.

**After a reboot, w nodes cannot acknowledge.** Let W be w members that include `a`. Compare two runs:

1. `a` reboots, and the other r - 1 members are dead.
2. `a` is cloned. The original and those r - 1 members are cut off, and serve as a read quorum.

W, the leader, etcd and the store receive the same inputs in both. A protocol that acknowledges in the first run also does
in the second, where the change is hidden. No further witness helps, because the original needs none to serve.

**One or two members cannot tolerate a clone.** There w = n, so the first run is a reboot with no dead node. It remains
valid if the other member reboots too, which makes it a power failure of the whole fleet. A protocol must thus give up
either the unattended recovery from that, or serving on one node without the control plane. Both are promised, and both
are far more frequent than a clone.

**After a reboot, r nodes cannot recover the catalog** if etcd may be old. A write quorum with `a` acknowledges a change
while the store is down. etcd then returns to a snapshot, and that quorum is cut off. An earlier clone of `a`, the other r - 1
members, etcd and the store all agree on the old catalog, as they would after a reboot of `a` without the change.

## The rule

A process is *unfenced* if it takes over a vote from another boot, or from an unfenced process. It stays so until a cluster
record that names it is acknowledged. Every quorum ignores one unfenced vote. That costs exactly the one node which the
bounds above require.

**It suffices for n >= 3.** Let one member have any number of clones, and take a read quorum and a write quorum.

- If either has an unfenced vote, their sizes add up to at least n + 2. They share two members, and one has no clone.
- Otherwise they can differ in the cloned member's process only if one counts the earlier process and the other a fenced
  successor. The record that named the successor was acknowledged by w other members, so every quorum of the earlier
  process includes one of them. Its messages carry that record, under which the earlier process has no vote.

An acknowledgement skips the 5.5 s wait if every named process has the change. A clone that is not named yet may hold a
lease too, so each node reports whether it has recently heard from one, and the leader then waits. For the same reason an
unfenced process takes its lease from peers, unless the cluster record announces such leases.

## Options

Each option ran the simulation's clone faults for seeds 0 to 1,999: 150 s with 3 to 6 nodes, up to three machines with one
id, and all other faults but a full etcd. No change was excluded from the check. The options were patches of a few lines
in `HasQuorum` and its callers. "Old clone" is the run of the third bound. The last three columns are single runs of each size.

| Option | Seeds with a hidden change | Changes acknowledged | Old clone | First change after a power failure | Largest minority dead |
| --- | --- | --- | --- | --- | --- |
| Plain quorums, as in 0.4.0 | 382 | 107,821 | Hides a change | 9.3 to 10.0 s | Changes work |
| No vote across a reboot | 0 | 69,478 | Hides a change | Never | Changes work |
| Every write quorum has one more node | 0 | 36,384 | Safe | 9.3 to 10.0 s | No change |
| The rule for write quorums only | 32 | 50,583 | Hides a change | 9.3 to 10.0 s | Changes work |
| The rule without the reports of unnamed processes | 16 | 101,987 | | | |
| The rule, except when a process starts | 0 | 51,101 | Hides a change | 9.5 to 10.2 s | Changes work |
| **The rule** | 0 | 51,262 | Safe | 9.5 to 10.2 s | Changes work |

Seeds 2,000 to 9,999 of the rule acknowledged 205,275 more changes and hid none. It halves the changes in this mix because
each waits 5.5 s while a second process with the id keeps calling its peers.

In 37 of the 10,000 seeds the cluster had not fully recovered 60 s after the faults. In the two such runs that were traced, from an
earlier fault mix, the clone with the vote had crashed while another of three members was unfenced. That is the first bound, and
needs `remove-node --force`.

Letting an unfenced process always use the leader's grants showed no violation in 2,000 seeds. The restriction stays
because the argument needs it: etcd may lose the record that named the clone within one lease.

The closest decision was the last two rows. If one of exactly three nodes does not return from a power failure, the rule
refuses queries until `remove-node --force`. The exception would serve them, and lose a change only to a clone, an old etcd
and a lagging store together. A fault may cost time but never a right answer, so release 0.5.0 has no exception.

## Serving on a majority

The third bound needs a change that the store lacks and that only w nodes have. The leader no longer acknowledges such a change: it
needs the store, or r + 1 nodes. Any majority then shares two members with those nodes, and one is no clone. So the store and any
majority recover the catalog, whatever their boots. The same argument lets the store and a majority accept a term. The nodes then serve under the
leader's grants, and changes stay refused by the first bound.

| Option | One of three nodes lost in a power failure | One of three nodes and the store down | Old clone |
| --- | --- | --- | --- |
| The rule alone | No query | Changes work | Safe |
| The exception at a start | Queries work | Changes work | Hides a change |
| **The store or r + 1 nodes** | Queries work | A change is applied, with an unknown outcome | Safe unless the store is restored too |

For an even n, r + 1 = w and nothing changes. The second row is the planted bug `kPresumeThatTheStoreHasAChange`, which `SimulateOldClone` finds and
600 seeds of random clone faults do not.

A leader of release 0.5.0 still acknowledges with w nodes, so the second row applies to its changes until the store has them.

The first attempt let the simulated leader read the store before it wrote there. Together with the new rule, that masked three other planted bugs in
all 600 seeds. The simulated leader now learns nothing from the store, and each planted bug includes the old rule of acknowledgement.

## Wrong guesses

- **Only the directory's lock fences.** The first rule also distrusted another directory in the same boot. That failed
  `test_intact_node_does_not_overwrite_hosts_that_were_restored`, which restores two of three state directories from files. A copy in
  the same boot is again excluded only by its claim in etcd, which a loss of etcd can erase;
  `tests/test_known_issues_restore.py` shows that.
- **The rule replaces the evidence of a stop.** Only `/etc/machine-id` could go. Boot ids define who is unfenced. Network
  devices are the only protection of one or two members, and pids let such a member restart with an empty directory.
- **Random clones suffice.** The first fault mix missed two of the three planted bugs in 600 seeds. It now often starts from a
  healthy cluster and pauses the leader, so that the clone stays unnamed. They show in 56, 12 and 2 of 400 seeds.
- **A node that hears the leader need not call its peers.** An unfenced one would have slept for 15 s and lost its lease. The
  simulation recomputes the interval at each step, so only reading the gRPC driver showed it.

## The quorums in detail

A block-level clone of a machine can have exactly the evidence of a reboot, while the original still runs. So a process
that takes over a vote from another boot or another machine is *unfenced*, and one rule covers it:

**Every quorum ignores one unfenced vote.**

Such a quorum has one more node than usual, so it shares at least two members with any quorum of the other kind, and only
one of them can be the cloned one. The leader then names the new process and has that change acknowledged, which ends
the lease and the vote of any original. That takes about 6 s, during which commands wait, and the process is then fenced.

| Members | 3 | 4 | 5 | 6 | 40 |
| --- | --- | --- | --- | --- | --- |
| Nodes that must return from a power failure, for queries | 2 | 3 | 3 | 4 | 21 |
| The same for changes | 3 | 4 | 4 | 5 | 22 |

With fewer, the error names the missing nodes. Start one, or check that it has stopped and run
`flashvec remove-node NODE --force`. For a running node, that command declares that its earlier process has stopped.
