# After a moderate denial, the second scan read fewer lists than the first

**Found by** an independent tester of the clients (a model).

**Symptom.** Denying the 100 most popular of 10,000 rows of `rec` on four nodes lowered the recall at k = 1,000 from 0.946 to 0.886.

**Cause.** Small deferred shards read far more lists than the model counts, and calibration relies on that. A scan whose results were cut off by
denied ids was discarded, and its repetition deferred no shard, so it read only the model's count.

**Fix.** A repetition reads at least as many lists as the discarded scans. Recall is 0.945.

**Test.** `QueryPlanTest.ARepeatedScanHasAtLeastTheListsOfTheDiscardedOne`.
