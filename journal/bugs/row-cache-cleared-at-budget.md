# Filtered queries failed at the write RAM limit

**Found by** an independent test at the limits (a model).

**How it showed.** From the first refused write on, 21% to 25% of the queries with a filter that matched 12,000 updates timed out.

**Cause.** The cache of the rows that such queries look up was cleared under the condition that refuses writes, so every 100 ms.

**Fix.** Writes give way to the caches. The largest is cleared only if the whole budget is exceeded and they take over an eighth of it.

**Cost.** A large cache now refuses writes until the compaction that it makes due.

**Test.** `DeltaLoaderTest.KeepsASmallRowCacheAtTheBudget`.
