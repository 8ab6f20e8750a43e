# Queries were refused below saturation

**Found by** an independent tester of request histories (a model).

**Symptom.** At 0.65 of the saturation rate, a client with 5 ms timeouts got 1.5% to 4.7% of the queries of one with 20 ms
refused. Interactive traffic at 5% of that rate halved the capacity for batch queries.

**Causes.** All interactive queries shared one credit, which each spent by its wait as a share of its own timeout. Beside
interactive traffic, a batch query started only behind 0.5 ms of work, and only once an earlier one had ended.

**Fix, in part.** There is one credit for each power of two of the timeout. A query spends those of longer timeouts by its wait as a
share of theirs, so traffic with one timeout behaves as before. A batch query now
[starts when earlier reads complete](bug-admission-lost-wakeup.md).

**Result.** In one run each on a shared machine, 0.6% of the 20 ms queries were refused. Batch queries reached 0.77 of the
saturation rate instead of 0.45, and 0.7% were refused instead of 4% to 10%.

**Open.** With four nodes and the clients on four cores, another tester (a model) still saw 1.8% to 13.2% of the batch queries
refused. The likely cause is that a batch query keeps its reservation while it waits for other nodes' scores.

**Tests.** `AdmissionQueueTest.ShortTimeoutsDoNotShortenTheQueueForLongerOnes`. The overload scenarios of `SimulationTest` pass
unchanged.
