# The filter gate refused healthy small builds

**Found by** an independent tester of the query path (a model).

**Symptom.** 3,000 rows with one attribute failed on six nodes, with all 5 seeds: "10 of 100 held-out queries have a recall
below 0.8".

**Cause.** The gate scored only a query's first scan. A served query with fewer than k ids reads more.

**Fix.** The gate runs the whole query plan, as a node does. All 5 builds pass. The gate still counts the ten queries of a
filter as independent, since a filter whose served answers are all below the tail level does break the promise.

**Cost.** The gate makes the further scans too.

**Test.** `test_the_gate_passes_a_small_index_whose_first_scans_are_short` in `tests/test_filter_recall.py`.
