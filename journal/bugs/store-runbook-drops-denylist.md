# The steps for a lost store served denied ids

**Found by** an independent test of the recorded bugs (a model).

**How it showed.** The steps dropped each index with writes, and said to repeat its denials. `deny` refuses a dropped
index, so the next build served the denied ids. The name of an index that had been dropped earlier gave `DATA_LOSS`.

**Cause.** Only `drop` could discard a lost log, and a leader discarded the log of a dropped index only once.

**Fix.** A build of a current export, or `repair-log`, replaces the log, and the steps have no `drop`. The leader checks the
log of a dropped index each time.

**Cost.** Three more requests for each dropped index with writes in each garbage collection.

**Tests.** `test_replacing_the_store_keeps_writes_and_denials` runs the manual's commands beside continuous searches.
