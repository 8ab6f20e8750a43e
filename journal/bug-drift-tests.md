# Two weak tests of drift

Found by a review of the tests (a model).

`test_drift.py` had replaced its mild drift by a large synthetic one. The old scenario now has a recall of 0.912, so it starts no
correction. `test_mild_drift_of_generated_queries_is_corrected` narrows generated traffic to a mean of 0.88 instead.

`test_burst_does_not_replace_the_live_sample` failed once with 0.893. Its burst is 73% of the sample, which leaves about 110 other
queries among the 400 that a small index measures. In 16 calibrations on such samples, those queries got 0.902 to 0.915, with a mean of
0.908 and a deviation of 0.0035. With a similar error from the test's own 200 queries, 0.893 is about three deviations low, and
within the 0.01 that a kind of query may lack. Sampling noise is the likely cause; the failure did not recur, and nothing was changed.
