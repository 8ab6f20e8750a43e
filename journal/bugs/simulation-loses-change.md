# The catalog simulation lost a change in 2 of 5,000 seeds

**Found by** the developer of the catalog (a model), with copies of nodes on spare machines. The simulation was then changed to
bring the store up to date whenever it lost etcd, which could have hidden a real loss.

**Analysis.** Without that change, 8 of the 15,000 seeds below 30,000 that have one to three nodes fail: 1,014, 4,248, 10,950,
13,285, 14,594, 17,958, 24,576 and 24,864. In each trace, three copies lacked the change at once:

1. etcd had returned to old contents;
2. the store had not received the change, which an acknowledgement does not require;
3. a process with an old copy of a state directory ran under the id of a node that had saved it.

Durability is promised for the loss of one copy. The simulation tolerated one loss at a time, but did not count a copy of a node
as one. Its leader also acknowledges at once, whereas the real one waits up to 1 s for the store.

**No change of the protocol.** In several seeds the voter's disk was intact but unreachable. Waiting for it would stop every cluster
that [moves to new hosts after a crash](moved-cluster-refuses-late-nodes.md), whose processes have the same inputs. Requiring
the store for an acknowledgement would break the promise that a rollback needs none.

**Change of the simulation.** It no longer updates the store. It excludes a change from its check only if all three
conditions hold for that change. 15,000 seeds of 1 to 6 nodes pass, with 37 of 1,935,681 acknowledged changes excluded, and the ten
planted bugs are still found.

**Review.** An independent tester (a model) found the fault test of 0.3.0 unchanged, but the exclusion too wide. It counted what a
voter had reported as saved, so the planted bug `kReportWithoutSaving` showed in none of 600 seeds with membership faults, instead of 3. It now
counts the voter's disk, and that bug must be found in both fault mixes. Each planted bug of 0.3.0 must again be found without membership
faults, and the limit of excluded changes is 0.01% instead of 1%. The default 600 seeds exclude none of 78,154. The exclusion still
ignores the other members' disks, so it can remove a change that no process lacks, as in seed 1,658.

## Which cases can be fixed

Let etcd, the store and the state directory of member `a` lack an acknowledged change.

| The other copies | Result |
| --- | --- |
| A member that has it answers within 3 s of a leader's start | The leader merges it before any change. Nothing is lost |
| Such a member returns before the record changes again | Its record is the newest, and the leader restores it |
| Such a member is down or cut off | The cluster serves without the change meanwhile. No protocol avoids that |
| Such a member returns after the record has changed | The later term wins, and the change is lost |
| No member has it | Nothing is left to recover |

**Third row.** Of three members, `a` and `b` acknowledge a change while `c` is down. Everything stops, the three copies are restored, and all but `b` start. Compare a run in which everything
stopped at the time of those copies, and `b` then failed. etcd, the store, `a` and `c` have the same state in both. The second run must serve and accept changes, because one dead
node stops neither, and so the first does. Only an acknowledgement by `c` too would separate them, which a dead `c` would block. With n members, take a write quorum for `a` and `b`,
and let all of it but `a` be down, which is at most half.

**Fourth row.** By then queries have been answered without the change, and later changes were acknowledged on top of its absence. Two such histories have no correct
merge: a late denial would undo an acknowledged `allow`, and a late publication a rollback. The same inputs also arise when an operator restores a backup on purpose, after which a returning node
must not change the catalog; `test_intact_node_does_not_overwrite_hosts_that_were_restored` requires that.

**A copy from before a restart.** This loses no change, but a paused process can serve without it. Of two members, `a` shuts down, its state directory is copied, and it restarts while
no leader runs and `b` is down. Only etcd and its own directory record that. It is cut off, etcd is emptied, and the copy and `b` start. In a second run, `a` never restarted, and has just moved.
The copy, `b`, etcd and the store have the same state in both. The second run must accept changes. In the first, `a` must serve alone, as one of two nodes does without a leader.

That argument needs `b` to have missed the restart. A `b` that saw it could object, and a starting node could also record its claim in the store. Neither was built, because
[a clone of one of two members](../cloned-nodes.md#what-is-impossible) has the same effect without any loss.

**Tests.** `NoDuplicateOrEvictedProcessServesWithoutAnAcknowledgedChange`, `test_last_copy_of_a_change_restores_it_when_its_node_returns`, and for the open cases
`tests/test_known_issues_restore.py`.
