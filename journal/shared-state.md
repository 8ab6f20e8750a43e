# State that all serving threads share

## Problem

The list cache and the drive statistics were sized for a node with one thread, and a server has 28 or more.

- The cache's frequency sketch had 131,072 counters, or one for each 4 KiB of capacity. At 250,000 lookups
  a second for each thread, all of distinct keys, it saturated: with 8 threads 36% of the keys appeared
  to be hot, so the cache would copy nearly every list that was read.
- Every lookup took one of 16 mutexes, and every hit wrote two counters and a flag.
- Every poll took the mutex of each drive with a completed read, and twice without a drive profile.

## Decision

The sketch has 262,144 counters, 1 MiB, for each thread. Under 0.1% of distinct keys then appear to be
hot. Ageing the counts by the number of lookups, as TinyLFU does, would need no more memory. It was not
chosen, because the rate at which a list is cached would then rise with the load, and hot-spot handling
depends on that rate.

The cache has 16 segments for each thread, of at least 4 MiB. Counts stop at 255, and a hit sets its flag
only if it is clear, so the lines of the hottest keys stay shared. `list_cache_benchmark`, CPU ns per
lookup, one run each on 32 cores with a load average of 70:

| Lookups in one hot spot | Threads | Before | After |
| --- | --- | --- | --- |
| None | 1 | 53 | 68 |
| None | 28 | 344 | 308 |
| 80% | 1 | 51 | 38 |
| 80% | 28 | 742 | 326 |

The parts were not timed separately. What remains are cache misses on the counters, the mutex and the
block's reference count, about 5% of the CPU time of reading a list. The benchmark omits the prefetch of the
counters that a query makes. A cache without locks would need deferred reclamation, and was not built.

Each CPU has its own part of a drive's statistics. The busy time of a drive without a profile is the union
of all threads' intervals, which cannot be kept in parts. Rounding both ends of an interval down to
milliseconds leaves the sum unbiased, and limits writes of the shared value to 1,000 a second. This change
was not timed by itself: with the few threads that were available, these mutexes were not in the profile.
