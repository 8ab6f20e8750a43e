# The search of written rows stopped before it had reached the recall target

**Found by** an independent test of requests (a model).

**Symptom.** After ordinary upserts of two kinds of item, the recall was 0.53 to 0.87. With thousands of equal placeholder vectors
it was 0.65 to 0.87. The search for the cause also showed 0.61 with 20 near duplicates of each item, and 0.88 with heavy-tailed norms.

**Cause.** The search stopped once the later half of its cells had few results. Cells that rank early but have none, such as those of
another kind or of duplicates, filled that half and counted as evidence. Near duplicates counted as independent results.

**Fix.** The search estimates the results of the remaining cells from the rows that it has seen, and from a sample of all cells. A cell
without results can no longer end it. See [the design](../written-rows.md#when-to-stop).

**Cost.** See there: about the same cells on `tower`, and up to all cells where the ranking cannot tell two kinds apart.

**Test.** `RowSearchMixtureTest`.
