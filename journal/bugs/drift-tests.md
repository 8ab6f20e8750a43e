# Two weak tests of drift

Found by a review of the tests (a model).

`test_drift.py` had replaced its mild drift by a large synthetic one. The old scenario now has a recall of 0.912, so it starts no
correction. `test_mild_drift_of_generated_queries_is_corrected` narrows generated traffic to a mean of 0.88 instead.

`test_burst_does_not_replace_the_live_sample` failed once with 0.893, against a limit of about 0.895. Its burst is 73% of the sample, which leaves about 110 other
queries among the 400 that a small index measures, and the nodes draw them anew in each run. The easy burst carried the mean, and
the other queries [could lack 0.006](hard-queries-below-target.md). The test was right, and is unchanged.

| 20 runs | Mean | Deviation | Lowest | Deviations above the limit |
| --- | --- | --- | --- | --- |
| 0.3.0 | 0.9055 | 0.0038 | 0.898 | 2.8, or one failure in about 400 |
| Every kind reaches the target | 0.9101 | 0.0027 | 0.906 | 5.5 |

The `ip` test with log-normal norms had gained `--max-excluded-ids 0`. It now also runs with default options.

Since [a region that the log lacks](region-absent-from-log.md) needs no correction, the tests of drift now search for a topic within the
sample's bounds that misses the target. Testers (models) judged that narrower. `test_drift_to_another_region.py` therefore has the seven workloads of 0.3.0.
None of them drifts any more, so each asserts the target before, during and after its traffic, and in the audit.
