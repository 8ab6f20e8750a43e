# The query path of one node against its roofline

## Problem

A `sift` query took 1.5 to 1.7 ms of CPU at k = 1,000, against a goal of 1.5, and at 200 queries/s the
node missed the 20 ms deadline slightly too often. Each stage had a benchmark, but the whole path had no
roofline, and the stages ran two to three times slower in a node than in their benchmarks.

## Method

On a shared VM, two identical nodes that ran at the same moment on neighboring cores differed by 7%, and
one node by 2x within minutes. No change below is that large. So a throwaway build switched between
variants every three queries, timed the stages with the time-stamp counter, and compared trimmed means per
list. Two identical variants then agree within about 4% on a stage. The machine had a load average of 30
to 55, which makes all of these times about 1.5 times those of an idle one.

## Changes

Each row is one change's own gain, in µs per `sift` query of about 195 lists.

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| Prefetch the next list from within the scan kernel, into L2 | Checksum and scan | 625 | 548 |
| Prefetch into L1, at half the pace, and also while applying the factors | Checksum and scan | 548 | 504 |
| Prefetch the buffers that the next list's distances and ids go to | Checksum and scan | 640 | 590 |
| Id table: sized for the distinct ids, filled in chunks, without a branch | Selection | 255 | 212 |
| The same, and the final cutoff by the SIMD range filter | Selection | 235 | 182 |
| Prefetch the stored distances four lists ahead | Selection | 240 | 212 |
| No hash table when there is one shard's result | Merge | 47 | 29 |
| Wait 200 µs instead of 60 for reads that are late | Whole `text` query | 1,232, 1,269 | 1,200, 1,154 |
| Issue exactly 32 reads in a round | Device notifications per 1,000 reads | 62 | 44 |

A device writes a list to memory, so the checksum, which reads it first, waited for DRAM: 255 µs, against
89 µs with the prefetches. The first version prefetched at the pace at which the kernel consumes codes, and
the checksum still took 133 to 211 µs, so the CPU appears to drop prefetches that outrun memory.

The id table was written to have no unpredictable branch, but GCC had compiled its `min` to one, and
likewise the comparison with the cutoff. The first rewrite kept the `min` and gained only 10%; the
annotated profile showed why. The answers are unchanged.

Linux dispatches a system call's reads in groups of 32, and each dispatch is an exit from the VM. A round
of 512 KiB had 36 reads, the worst case. The exits were 2.3% of the CPU, so the time gained is below the
noise here.

The list cache now evicts by CLOCK. On 40 VMs with 80% hits it had taken 14% of a serving thread, partly
for moving LRU nodes. This change was not timed.

## Failures and wrong guesses

| Attempt | Result |
| --- | --- |
| The earlier prefetch of the next read's first page | 557 and 575 µs with it, 545 without. Removed |
| Non-temporal prefetches, to keep the lists from flushing L2 | 477 µs either way, and no later stage was faster |
| Prefetching the transform's basis | 52 µs with it, 49 and 58 without |
| Rounds of 4 MiB | 896 µs in the kernel, against 882 and 893 |
| Polling every 1 ms, or aligning polls with the deadline timer | Within the noise. A query sleeps only 2.3 times |
| No deadline timer for local scans | 3% to 6% on `text`, near the noise. Kept, because it also detects stalled drives |
| mimalloc, and `glibc.malloc.hugetlb` | Neither produced huge pages here, and mimalloc added 50 MB |
| `MADV_COLLAPSE` of the whole process | Routing fell by a fifth relative to the scan, and memory grew from 140 to 245 MB. Not adopted |
| Refusing the largest running query instead of the arriving one | In a queue simulation with real query sizes, 0.039% instead of 0.043% missed. Not built |

The simulation also shows that only the service time matters for goodput: with 1.9 ms, first in, first out
misses 0.003% at 200 queries/s and 0.04% at 300.

gRPC's extra CPU time is in the library: 70% of it on its 16 event-engine threads, the rest in `Finish`.
The size of that pool follows the machine's cores and has no setting.
