# At a large k, some queries do not notice that k rows are removed

**Found by** an independent tester of the filters (a model).

**Symptom.** At k = 3,000, a range that rejects the nearest 3,000 rows and 10% of the others leaves 2% to 9% of the queries below 0.80. They read no further batch.

**Cause.** A scan [counted its rejected rows](boolean-filter-skips-precise-lists.md) only if they exceeded its overall share, which those same rows had raised.
And only 40 results determined the match rate, whose standard error then hid a displacement of 0.7 k.

**Fix.** The expected share comes from the entries beyond the results, and the match rate from at least a sixteenth of the results.

Queries below 0.80, of 150, on the same stored versions of 300,000 rows:

| Ranks removed | `text`: before | First change | Both | `rec`: before | First change | Both |
| --- | --- | --- | --- | --- | --- | --- |
| 1 to 3,000 | 12 | 2 | 0 | 9 | 4 | 0 |
| 4 to 2,200 | 1 | 0 | 0 | 9 | 8 | 0 |

**Cost.** Independent ranges read the same lists. A range that removes the neighborhoods of 25 other queries reads 1.2 (`text`) to 1.5 (`rec`) times as many.

**Tests.** `test_range_that_removes_k_rows_and_a_share_of_the_others_is_detected` and `ALowMatchRateOfTheLastResultsDoesNotHideTheDisplacementOfALargeK`.
