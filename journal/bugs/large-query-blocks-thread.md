# A very large query delayed the other queries of its thread

**Found by** an independent tester of the query path (a model), in the source.

**Cause.** Ranking, selection and merging ran on the event loop without a break. For a rare filter on 64,000 lists, one step took
up to 2.5 ms of CPU, which extrapolates to 20 ms at the limit of 500,000 lists.

**Fix.** From 8,192 groups or lists, or 200,000 results, these steps run on a helper thread, one at a time for each serving thread and priority.
Scans that weight their copies do so from a 32nd of that. Otherwise, as another tester (a model) found, 2 queries/s in a denied region
made 2% of the other queries miss 20 ms; now none do.

**Cost.** Starting a thread, and up to 0.2 ms for each such step. For filters on a shared machine, the effect on other queries' latency was below the noise.

**Test.** `ComputationOffloaderTest` covers the mechanism.

## The sum of a request's parts

**Found by** an independent test. Beside one client with 32 vectors and `k_per_vector`, or with long returned lists, most interactive
queries missed their deadline. The thread was blocked for up to 1.5 s, and one refused answer took 2.3 GB.

**Cause.** The thresholds above applied to each vector's task, and counted neither attributes nor cached lists. Lookups of written
rows and of an id index in the store passed no admission, so 64 concurrent `get` calls starved all other queries.

**Fix and cost.** See [request-cost.md](../request-cost.md). A cancellation no longer blocks the thread.

**Test.** `test_large_search_yields_the_serving_thread`, `AdmissionQueueTest.ASliceWaitsForMoreUrgentWorkOrForAnIdleThread` and `ComputationOffloaderTest`.
