# `l2` queries that are far longer than the rows get tied distances

**Found by** an independent tester of the clients (a model).

**Symptom.** On 5,000 Gaussian rows of 8 dimensions, queries with 1e7 times their norm get a recall of 0.38 at k = 100, without an error.

**Cause.** A squared distance is a float32 that includes the query's squared norm. At that ratio, one unit in its last place
spans many ranks, and equal distances are ordered by id. Exact distances that are rounded once to float32
give 0.58 at that ratio, and 0.95 at 1e6.

**Fix.** Such queries are [refused](../distance-ties.md). Omitting the constant term changes every `l2` kernel, the scores that stored probe models were fitted to, and the
distances that nodes exchange with 0.3.0. The returned float32 distances would still be equal.

**Test.** `tests/test_distance_resolution.py`.
