# Under `ip`, denials among rows far from the origin do not use the precise lists

**Found by** an independent tester of the recall corrections (a model).

**Symptom.** With 300 added to each of 30 Gaussian dimensions, 40 nearly identical queries get a recall of 1.0, 0.90, 0.60 and 1.0
at k = 10 after their 0, 25, 200 and 3,000 nearest rows are denied.

**Cause.** The distances were wrong by up to 64, in groups with a common offset, while `EstimateResidualErrors` gave about 2.
It omitted the rounding of each transform to 16 bits, which grows with the whole inner product.

**Fix.** The estimate includes that term. The case has a recall of 1.0 at 2.7 times the bytes. With a new seed, 48 dimensions and an
offset of 100, 0.81 became 1.0. Unfiltered queries of `rec` read the same bytes.

**Test.** `test_denials_keep_the_promise_for_inner_products_far_from_the_origin`.
