# The training of the routing diverged in large indexes

Found by a developer (a model), who looked for the reason why [bytes grow faster above 10M rows](../tower-fleet.md#the-growth-of-bytes).

**Symptom.** At 100M rows of `tower --norm-sigma 0.25`, a query read about twice the lists that the growth from 1M to 30M rows predicts. Recall held, because calibration raised the counts.
A query's best 16 lists gave it 18 new results each, against 37 at 10M rows, and its best 8 groups lost 0.63 of the recall, against 0.08.

**Cause.** A step of the training compares the queries that gain from a list with those that read it. The gainers came from every partition that has a copy in the list. The readers
were only the queries that the list's own partition had received. Up to 30M rows a query reaches every partition with a result. Beyond that it asks 256 of thousands, and a mostly cold
partition, with 6 to 100 hot lists, hears from few of its readers. Its lists seemed to gain up to 20 times as much for each read as their neighbors. Each step lowered their biases and moved their vectors
the same way again, and the readers that this attracted never arrived to stop it. After ten steps those lists were first for queries that gain nothing from them.

**Fix.** Only the entries of the partition's own rows count as gains, so both sets come from the same queries. Trials no longer send gainers to other partitions.

The table has the mean lists of the calibration's pilot at k = 1,000 / 3,000, from one build of 10M rows in one shard each. *Scaled* limits emulate 100M rows: a tenth of the searched
partitions, of the asked ones and of the long rows. Builds that should be equal differ by up to 2%.

| | Scaled limits | Default limits |
| --- | --- | --- |
| Before | 216 / 375 | 90 / 218 |
| Four trials instead of twelve, which is two steps | 105 / 243 | |
| No steps of the biases | 119 / 250 | |
| No steps of the vectors | 110 / 253 | |
| Gains relative to the partition's own lists, not its neighbors' | 129 / 263 | 89 / 216 |
| No step for a list that gains over twice the expected amount | 94 / 220 | 89 / 217 |
| **Only the partition's own gainers** | 96 / 221 | 91 / 219 |

The limit on the gain is as good, but it adds a constant and leaves the wrong comparison in place. With the fix, `tower` 4M needs 158 / 311 lists instead of 159 / 313, and the preset at 5M 33 / 77 instead of 33 / 78.
In `list_training_benchmark`, `rec` needs 65.1 / 133.7 instead of 65.3 / 133.6, but 24.8 instead of 22.8 at k = 10. `text` and `sift` were not built again.

At 100M rows on 40 nodes, the gate now reads 1.26 / 3.13 MB instead of 2.43 / 4.71. Whether the 5.9 MB of `tower` at 40M had the same cause was not checked.

**Test.** `TrainRoutingTest.IgnoresGainersThatThePartitionCannotSeeAsReaders`.
