# A search with several vectors returned rows with wrong distances and ranks

**Found by** an independent test (a model) of a known issue, which had been seen in 1 of 12,000 searches.

**Symptom.** With eight related vectors, 9% of the searches had a row whose distance was not its smallest, up to 85 ranks too low.

**Cause.** Each vector scored only its own lists. A row that its nearest vector missed kept the distance of another.

**Fix.** Every scan also scores its lists against the other vectors, and the answer is ordered by the smallest distances. See
[the design](../request-plan.md#every-request-with-several-vectors-had-wrong-distances).

**Cost.** 1.6 times the CPU time for 3 vectors, twice for 12 and three times for 32, and 4 bytes for each result that a shard sends. The reads are the
same. With `k_per_vector`, 12 vectors take less than half of their former time.

**Test.** `test_a_row_has_its_smallest_distance_to_related_vectors`.
