# A hung drive blocked the loader

**Found by** a developer (a model).

**Symptom.** A download or repair that touched a hung drive never returned, so the node loaded and moved
nothing more.

**Cause.** The loader called `pread` and `pwrite` itself.

**Fix.** The drive's own thread makes the call, and owns the buffer. The loader abandons it after about 4 s,
and further transfers of that drive fail at once until it returns. Calls run in order, so a late write cannot
overwrite newer data.

**Test.** `TransferThreadTest`.
