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

**Test.** `NoDuplicateOrEvictedProcessServesWithoutAnAcknowledgedChange`.
