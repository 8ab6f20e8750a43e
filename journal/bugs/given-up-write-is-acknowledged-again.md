# A write that a repair had given up was acknowledged again without effect

**Found by** a randomized test of the first `repair-log` against a model of the rows (written by a model).

**How it showed.** A lost delete was sent again with its request id. It returned its old revision, and the row stayed.

**Cause.** Later segments have copies of the request ids of earlier ones.

**Fix.** The segment that ends a repair retracts the ids of the lost calls.

**Cost.** If a version had merged such a write, its repetition is applied a second time.

**Tests.** `LogRepairTest.ALostCallIsAppliedOnceIfItIsRepeatedAtAnyLaterRevision`.
