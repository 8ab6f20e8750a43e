# The search of written rows missed a rare kind of row at a small k

**Found by** an independent test of recall (a model). It is a regression of [the new stopping rule](written-rows-stop-early.md), and was never released.

**Symptom.** Under `ip`, 0.05% of 98,000 upserts used 16 dimensions that the others lacked and that the queries weighted most. The recall at k = 1
was 0.68 to 0.75, where 0.5.0 had 0.99. The unit tests' generator also showed 0.37 for a distance limit that admits one row, 0.83 at k = 2, and the same under `cosine`.

**Cause.** Such a row hardly moves the centroid or the radius of its cell, so only scanning finds it. With few results, one extreme row or the distance
limit set the bound, and the tail of the common rows predicted nothing beyond it. 0.5.0 always judged at least 40 rows at a target of 0.9, and the new rule had dropped that minimum.

**Fix.** A search with fewer than 16 results must also pass for a bound within the measured tail. A result beyond the tail counts as
evidence of misses by the rank of its cell. See [the design](../written-rows.md#rare-kinds-of-row), which also says what remains.

Such a search also has a wider margin for the errors of its codes, for about 15% more exact distances.

**Cost.** When the limit was 8 results, such a search took 2 to 3 times the CPU time on `tower`: 419 instead of 187 µs for 300,000 rows.

**Test.** `RowSearchRareKindTest`, and the depths 1, 2 and 5 of `RowSearchMixtureTest`.
