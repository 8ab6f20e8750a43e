# Hot lists on one node

## Problem

When most queries fall near one item, they read the same hundred lists. If those share a drive, that
drive saturates while the others idle.

## Method

One reference node (one pinned core, 12 simulated drives, memory-backed) serves `text`, built with
`--k-range 1000:3000`. 80% of 400 queries/s are distinct vectors near one item, which changes instantly
every 3 s. The timeout is 1 s, so that queues appear as latency.

```sh
flashvec bench text --queries query.fbin --rate 400 --duration-s 9 --timeout-ms 1000 --seed 1 \
  --hot-items 1 --hot-start-s 0 --hot-ramp-s 0 --hot-period-s 3
```

The variants alternate. Each cell gives seeds 1, 2 and 3, which draw different items: 58, 110 and 75 lists
per query, against 85 in normal traffic. Utilization is per second, from `/metrics`. Over a whole run it
misleads, because the hot drive moves: the first variant's ratio of 8-9 averages to 3-4.

The VM had a load average of 35-50 on 32 cores. Utilizations and bytes are counts. **Differences in p99.9
below about 35 ms are noise**, and below 80 ms for seed 3, when the load generator itself was up to 48 ms
late.

## Options

Commit bf7f778 has the two variants that the product lacks, and 62d1121 removes them. *Unstriped* puts
each partition on one drive. *Copies* writes a list that is read about 50 times a second to three other
drives, and sends each read to the shortest of the four queues.

| Variant | Busiest drive, % | Array in that second, % | Worst busiest/mean | KB per answer | Mean ms | p99.9 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Unstriped, normal traffic | 40, 35, 30 | 20, 21, 19 | 2.0, 1.8, 1.6 | 733, 701, 703 | 7.5, 8.4, 6.9 | 25, 33, 35 |
| Unstriped, no mitigation | 97, 97, 100 | 12, 11, 15 | 8.8, 9.3, 8.2 | 481, 961, 608 | 133, 384, 307 | 615, 995, 883 |
| Coalescing alone | 65, 86, 72 | 9, 13, 12 | 7.7, 6.4, 6.5 | 348, 621, 408 | 5.6, 6.7, 7.4 | 20, 19, 33 |
| Copies alone | 21, 60, 39 | 15, 24, 20 | 1.8, 2.5, 2.2 | 483, 906, 619 | 3.3, 8.9, 9.2 | 23, 208, 80 |
| Cache alone | 7, 10, 10 | 4, 4, 4 | 1.8, 2.3, 2.2 | 136, 141, 151 | 2.4, 2.6, 6.8 | 18, 23, 57 |
| Striping alone | 29, 49, 28 | 15, 32, 17 | 2.0, 1.9, 1.6 | 483, 906, 618 | 2.5, 3.1, 4.9 | 15, 18, 30 |
| Striping, coalescing | 23, 37, 22 | 12, 25, 16 | 1.9, 1.8, 1.5 | 415, 763, 489 | 2.4, 3.0, 4.5 | 9, 11, 35 |
| Striping, copies | 16, 31, 20 | 15, 31, 20 | 1.1, 1.0, 1.1 | 488, 905, 619 | 2.4, 3.2, 7.4 | 25, 22, 41 |
| **Striping, coalescing, cache** | 4, 4, 4 | 3, 3, 4 | 1.2, 1.1, 1.2 | 101, 110, 116 | 2.8, 2.9, 9.5 | 17, 11, 72 |
| All four | 5, 5, 5 | 4, 4, 5 | 1.1, 1.1, 1.1 | 138, 140, 149 | 2.0, 2.2, 6.2 | 16, 12, 73 |

The second row is the failure: one drive saturated, the array under 20% busy, and p99.9 25-30 times that
of the first row. It also refused 0%, 25% and 7% of the queries; no other row refused any.

- **Striping** needs no detection, and also halves the mean latency of normal traffic. It does not make
  the load even: one item's lists are a small, fixed sample of the drives, and the busiest has up to twice
  the mean.
- **Coalescing** was expected to matter little at this rate, but alone it prevents the collapse. The
  longer a queue, the more reads join a waiting transfer, which bounds the queue by one item's lists.
- **The cache** is the only option whose drive load does not depend on the item. It does not balance
  the remaining reads, so the ratio of 1.5 needs striping too.
- **Copies** balance best, but save no bytes and wrote 0.6-1.4 MB/s. They also react late: a list must
  first be read from the overloaded drive and then written in the background, which is the likely cause
  of the 208 ms. Beside the cache they gain nothing and read 30% more, for a reason that was not
  investigated. They could pay for a hot set that exceeds the cache, but one item's lists take 0.4-2 MB of
  its 64 MiB.

The product uses striping, coalescing and the cache. `src/serve/hot_drive_test.cc` checks the balance by
byte counts, and fails with the unstriped layout.

## Default settings under moving hot spots

The goal at 70% of normal goodput: p99.9 within 1.5x of normal, under 0.1% refused, and the busiest drive
within 1.5x of the mean. The item changes every 3 s and the timeout is 20 ms.

Goodput here was about 500 queries/s, limited by the CPU: that rate refused 0.08%, 0% and 0.43% in 12 s
runs, and 600 refused 0.8-2.9%. These are not 60 s runs. At 350 queries/s, for 13 s (4,500 queries, so
p99.9 rests on five), with a load average of 8-11:

| Traffic | p99.9 ms | Refused, % | Worst busiest/mean | Generator delay p99.9, ms |
| --- | --- | --- | --- | --- |
| Normal | 12.8, 13.8, 13.5 | 0.00, 0.00, 0.00 | 1.07, 1.09, 1.10 | 1.8, 1.3, 2.0 |
| One item, 1 s ramp | 13.8, 14.0, 10.5 | 0.02, 0.00, 0.00 | 1.17, 1.13, 1.17 | 1.2, 3.2, 1.3 |
| Five items, 1 s ramp | 9.7, 14.7, 15.6 | 0.00, 0.00, 0.04 | 1.12, 1.16, 1.18 | 1.1, 2.6, 1.5 |
| One item, instant | 8.7, 15.4, 8.3 | 0.00, 0.02, 0.00 | 1.17, 1.15, 1.16 | 1.8, 1.8, 2.2 |
| Five items, instant | 15.5, 12.2, 11.2 | 0.00, 0.00, 0.00 | 1.14, 1.20, 1.15 | 2.5, 1.5, 0.8 |

All runs meet the goal, including the first 250 ms after a jump. The worst p99.9 is 1.21 times that of
normal traffic with the same seed. At 400 queries/s, for 19 s, with a load average of 33-50, two hot runs
and one normal run refused over 0.1%:

| Traffic | p99.9 ms | Refused, % | Worst busiest/mean | Generator delay p99.9, ms |
| --- | --- | --- | --- | --- |
| Normal | 17.0, 15.5, 16.7 | 0.00, 0.20, 0.00 | 1.06, 1.09, 1.09 | 6.0, 4.3, 5.5 |
| One item, 1 s ramp | 14.1, 18.5, 12.1 | 0.00, 0.00, 0.00 | 1.22, 1.17, 1.18 | 8.2, 7.7, 4.3 |
| Five items, 1 s ramp | 53.0, 16.2, 19.3 | 1.51, 0.09, 0.07 | 1.24, 1.15, 1.15 | 42.9, 4.7, 11.0 |
| One item, instant | 12.1, 12.3, 19.4 | 0.00, 0.00, 0.08 | 1.22, 1.16, 1.15 | 5.3, 3.9, 9.2 |
| Five items, instant | 12.0, 11.6, 18.5 | 0.00, 0.00, 0.11 | 1.25, 1.14, 1.13 | 5.6, 3.5, 6.4 |

## Remaining limit

The cache saves reads, not scans. An item whose queries need far more lists than the mean can exceed the
CPU of one node, since the probe count never drops under load. Among 24 items the hardest needed about 235
lists. At 400 queries/s its p99 was 14 ms, against at most 7 ms for the next five. At 550, above the normal
goodput, 3% of its queries were refused. The hardest item in the 350 queries/s runs needed about 145.
Only other nodes can absorb such an item.
