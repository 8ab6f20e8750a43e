# A frequent query missed the target

Found by an independent tester of daily operation (a model).

**Symptom.** A cold-start vector with 6% of the log got 0.80, and 0.66 on its second page. It once raised the mean
reads from 43 to 1,024.

**Cause.** It was one weighted row in the fit. The regression and the strata ignored weights, and the pilot, the exclusion
round and the gate never saw it. Only the 1% rule lifted it, if necessary by raising every query's minimum.

**Fix.** The same log with noise of 1e-4 on each repeat had worked, so the sample now repeats a frequent query at even
spacing, by its requests. That reaches every round, and gives the query its own anchors. From 1.5% of a round it must reach the
level of a stratum, or come within 0.01 of the best recall of its curve. Margins count it once.

On 150,000 rows of `rec` it now gets 0.897 and 0.893, with a mean of 57 reads that includes its own.

**Cost.** Up to half as many calibration queries again. The exclusion model has one probe k for all queries, so a hard
frequent query raises the reads of everyone's second page.

**Tests.** `QuerySplitTest`, `test_frequent_query_reaches_the_target_on_two_pages`.
