# A refusal named more free space than it needed

**Found by** an independent tester (a model) as a lead, and reproduced by a developer (a model).

**Symptom.** `too little drive space` said that a version needed 6.2 MB, and that the nodes had 9.0 MB free.

**Cause.** The message compared only totals, but each replica of a shard needs its whole size on a separate node.

**Fix.** If the total would suffice, the message says so, and gives the largest shard's size and the number of nodes with that space.

**Cost.** None.

**Test.** `PlacementTest.RefusalExplainsFreeSpaceThatNoReplicaFits`.
