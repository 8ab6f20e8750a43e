# A compaction chose copies for the queries of its own recall gate

**Found by** the engineer who worked on compaction's speed, with a new test of repeated compactions.

**Symptom.** An index of 24,000 rows without a query log passed the gate in six compactions that replaced every row. Unseen queries
then had a recall of 0.867 at k = 300, for a target of 0.9.

**Cause.** Without real queries, the gate uses rows 800 to 960 of the core sample. The rows that stand in for training queries were the
first 1,600 of the same sample, so the copies were fitted to the gate's queries. It showed with the new choice of copies. The earlier one
selected the same rows, and the overlap arose at a typical k below about 600; its effect there was not measured.

**Fix.** The stand-ins are the last rows of the sample, and never those of the calibration.

**Test.** `CompactionTest.KeepsTheRecallOfUnseenQueriesWithoutAQueryLog`.
