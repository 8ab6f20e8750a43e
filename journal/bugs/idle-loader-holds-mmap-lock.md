# A loading thread blocked the serving threads in `mmap`

**Found by** an independent test of the limits (a model), in one stack sample: a serving thread had been in `mmap` for 0.35 s.

**Cause.** Each loaded partition called `MADV_COLLAPSE` on its thread's heap. That call sleeps while it holds the process's mmap lock, and a loader beside
queries runs under `SCHED_IDLE`, so it woke only when its CPU was idle.

A program with one busy thread and one such loader on the same CPU measured `mmap` and `munmap` on a third thread, in three runs of 8 s:

| Loader | Longest call, ms | Calls over 20 ms |
| --- | --- | --- |
| With `MADV_COLLAPSE` | 239, 633, 219 | 39, 35, 40 |
| With only `MADV_HUGEPAGE` | 0.1, 0.2, 1.1 | 0, 0, 0 |

**Fix.** A `SCHED_IDLE` thread does not collapse pages.

**Cost.** The first 2 MiB of such a loader's heap keep small pages until `khugepaged` merges them. The effect on queries was not measured.

**Not explained.** The late outcome in the [fleet's fault test](../fault-testing.md#the-standard-run-with-050) came from gRPC in the client's process, which has no such thread.

**Test.** `ProcessMemoryTest.AnIdlePriorityThreadCollapsesNoPages`.
