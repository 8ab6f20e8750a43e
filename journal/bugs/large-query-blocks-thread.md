# A very large query delayed the other queries of its thread

**Found by** an independent tester of the query path (a model), in the source.

**Cause.** Ranking, selection and merging ran on the event loop without a break. For a rare filter on 64,000 lists, one step took
up to 2.5 ms of CPU, which extrapolates to 20 ms at the limit of 500,000 lists.

**Fix.** From 8,192 groups or lists, or 200,000 results, these steps run on a helper thread, one at a time for each serving thread and priority.
Scans that weight their copies do so from a 32nd of that. Otherwise, as another tester (a model) found, 2 queries/s in a denied region
made 2% of the other queries miss 20 ms; now none do.
Cancelling such a query still waits for its running step.

**Cost.** Starting a thread, and up to 0.2 ms for each such step. For filters on a shared machine, the effect on other queries' latency was below the noise.

**Test.** `ComputationOffloaderTest` covers the mechanism. No test asserts the latency.
