# Under `ip`, denials among rows far from the origin do not use the precise lists

**Found by** an independent tester of the recall corrections (a model). **Open;** no fix has been tried.

**Symptom.** With 300 added to each of 30 Gaussian dimensions, 40 nearly identical queries get a recall of 1.0, 0.90, 0.60 and 1.0
at k = 10 after their 0, 25, 200 and 3,000 nearest rows are denied.

**Cause.** Not confirmed. The distances show that the third case reads no precise list, so `EstimateCodeMissRate` may be too low.

**Test.** `test_denials_keep_the_promise_for_inner_products_far_from_the_origin`, an expected failure.
