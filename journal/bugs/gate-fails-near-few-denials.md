# The gate failed healthy builds with few queries near denied ids

Suspected by an independent tester, and reproduced in a simulation by a developer (both models).

**Symptom.** With 3 to 19 such queries, each test refused 1.6% (k = 10) to 3.6% (k = 100) of simulated healthy samples: a mean of 0.918, and one
query in 20 at 0.5. A build has such a test for each k, and may fail once in 1,000.

**Cause.** The test had a significance of 0.01 and counted the misses of a query as independent, so one poor query decided it.

**Fix.** The mean must also be two of its own standard errors below the target, which one query cannot cause. That evidence only adds bits. Where
none can be added, the build would fail, so the test has the gate's usual significance and does not count repeats.

**Cost.** A manual `recalibrate` passes a slight shortfall of so few queries. The audit's corrections still rebuild for it.

**Tests.** `FewHealthyQueriesNearDeniedIdsDoNotFailABuild`, `OneQueryNearDeniedIdsDoesNotRaiseThePrecision`.
