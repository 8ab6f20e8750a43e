# S3 throttling of the controller failed builds

**Found by** an independent tester of builds (a model).

**Symptom.** A build failed with `planning failed 8 times` after 819 s of `SlowDown`, although throttling is
tolerated for an hour.

**Cause.** Only task errors were checked for throttling.

**Fix.** Throttled planning is retried with backoff for the same hour.

**Test.** `tests/test_throttled_planning.py`.
