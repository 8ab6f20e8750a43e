# With many tied distances, a k between the gated values misses the target (open)

Found by an independent tester of the recall fixes (a model).

**Symptom.** On 2,300 to 2,600 multi-hot vectors, k = 200 to 240 gets 0.870 to 0.884, while k = 173 and 300 get 0.92 or more. With
`--recall-quantile 0.9`, 6 of 9 such builds of 5,000 rows fail the gate at k = 18. Noise that breaks the ties removes both.

**Probable cause.** Any tie at the k-th distance is a hit, so recall is lowest where a group of ties ends. Interpolation between knots assumes that the need is smooth in k.

No fix has been tried. The gate could score every prefix of its answers, and add a knot at the lowest.

**Test.** The expected failure `test_every_k_reaches_the_target_with_many_tied_distances`.
