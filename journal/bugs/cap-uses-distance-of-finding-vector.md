# With several vectors, a group cap chose rows by their distance to the vector that found them

**Found by** a developer, while fixing [the distances](several-vectors-wrong-distance.md) of such requests.

**Symptom.** A group kept a row although the request had found a nearer one of that group, through a vector other than its nearest.

**Cause.** The cap was applied during the merge, and the distances were lowered only afterwards, for the rows that it had kept.

**Fix.** The removed rows get their smallest distances too, and the cap chooses again. Each group keeps its number of rows, so the size of the
answer, the depths and the reads are unchanged. Merging by the lowered distances instead would count a row toward the depth of a vector that is not its nearest.

Returned rows that are not the nearest of their group, of 5,000. The index has 10,000 normal rows, raw lists and a target of 0.7, and a request has cap 1 and k = 25.
The remaining ones are rows that no vector found within the answer's radius.

| Dimension | 2 related vectors | 8 | 32 |
| --- | --- | --- | --- |
| 24 | 467 → 439 | 364 → 309 | 268 → 211 |
| 64 | 695 → 674 | 674 → 596 | 570 → 476 |

**Cost.** A request with several vectors and a cap looks up the reduction and the group of each merged row once more. That was not timed. Other requests do no more work.

**Test.** `RequestMergeTest.ACapChoosesTheRowsOfAGroupByTheirSmallestDistances`.
