# At k = 1, a range for half of the rows hides five removed rows

**Found by** an independent tester of the filters (a model).

**Symptom.** On `rec`, a filter that rejects the 5 nearest rows and half of the others gets a recall of 0.88 to 0.89 at k = 1.

**Cause.** At that match rate, the [three standard errors](boolean-filter-skips-precise-lists.md) tolerated five rejected rows before the first result.

**Fix.** The margin for a single result is two standard errors. With a new seed and 200 queries, the two halves go from 0.865 and 0.875 to
0.92 and 0.93 on `rec`, and from 0.925 to 0.975 and 0.96 on `text`. Two ranges for 35% on `rec` go from 0.87 and 0.915 to 0.895 and 0.92, each with a standard error of 0.02.

**Cost.** Independent ranges read 2% to 15% more lists at k = 1.

**Test.** `RejectedRowsDisplaceAnAnswerOnlyBeyondTheMatchRate`.
