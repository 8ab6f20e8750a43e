# A boolean filter that removes the nearest rows does not use the precise lists

**Found by** an independent tester of the recall corrections (a model). **Open;** no fix has been tried.

**Symptom.** With `flag` true for the 3,000 nearest of 12,000 rows, `{"flag": false}` gets a recall of 0.42 at k = 10.
Removing the same rows by `$nin` or a denial gives 0.97.

**Probable cause,** from reading. `QueryPlan::LacksFilterErrors` requires `HasSeveralRanges()`, so a filter with one range
estimates no errors of the codes.

**Test.** `test_a_boolean_filter_that_removes_the_nearest_rows_keeps_the_promise`, an expected failure.
