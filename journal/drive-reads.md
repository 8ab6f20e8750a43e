# Reading lists from drives

## Problem

A `sift` query reads about 190 lists and may use 1.5 ms of CPU. A bare io_uring loop costs 2-4.6 µs per
read on this VM, so reads are the largest item, and anything added for each read or wake-up counts.

All times below are from a shared 32-core VM with a load average of 30-400, on a virtio disk with the
`mq-deadline` scheduler. Counts are stable. CPU times of one program varied by 2x between runs minutes
apart, so only alternating runs are compared.

## Polling instead of completion events

Completions never wake the thread. The ring uses `DEFER_TASKRUN`, and one timer fires when a batch can
finish or after 500 µs. The same loop then drives Linux AIO, enforces the simulated drives' completion
times and expires deadlines. A batch of 190 reads takes 6-10 event-loop handlers.

`drive_reader_benchmark`, 190 random reads of 12 KiB, four batches in flight, reference profile. Each row
changes one thing; five alternating runs:

| Variant | CPU µs per read, median (range) | Handlers per batch |
| --- | --- | --- |
| As shipped | 5.9 (5.4-6.4) | 8.7 |
| No `DEFER_TASKRUN` | 7.3 (5.4-7.9) | 8.3 |
| Poll every 100 µs | 7.3 (6.0-7.6) | 11.5 |
| Poll every 1,000 µs | 6.3 (6.2-6.4) | 8.8 |
| Queue depth 72, not 192 | 7.1 (6.6-7.3) | 11.6 |
| Queue depth 512 | 6.4 (5.9-6.7) | 6.2 |
| Buffers not registered | 6.3 (5.8-7.0) | 8.1 |
| No huge pages | 6.1 (5.5-6.6) | 9.2 |
| `O_NOATIME` | 5.9 (5.1-6.3) | 8.9 |
| Linux AIO | 6.1 (5.9-7.6) | 8.1 |

Only the first two changes and the short queue stand out from the noise. Registered buffers and huge
pages were expected to matter more, and AIO to be clearly slower. The 2-4.6 µs of the quiet machine was
not reached here. In a serving node's profile `io_uring_enter` is 35% of the CPU, nearly all of it ext4
and the block layer, of which the scheduler's dispatch is 10 points. A block device with the `none`
scheduler should avoid much of that; it was not measured.

The queue depth is 192 because the first profile had 15% of its samples under `blk_mq_get_tag`: when the
device's 256 requests are taken, the kernel blocks the submitting thread, even with io_uring.

Wrong guess: that `IORING_SQ_TASKRUN` clears once deferred completions have run. On this kernel it stayed
set, and a loop that waited for it never ended. The loop now repeats only while it gets completions.

## Memory-backed drives

tmpfs does not declare non-blocking reads, so io_uring handed each to a worker thread. Opening the file
with `O_NONBLOCK` makes it read inline: 6.3 (5.7-6.3) to 3.6 (3.6-4.0) µs per read, against 4.0 with AIO.
Issuing 512 KiB between scans rather than 4 MiB gave 3.6 against 3.9 µs.

## The scheduler's own cost

The first scheduler (commit f76528b) kept an object for each read, in a B-tree by deadline and a hash map for
coalescing. That was invisible in the microbenchmark, but 7.5% of a node's CPU, as much as the scan kernel:
each query streams more list data than the L2 cache holds, so every access missed. It also issued reads
round-robin over the drives, which let the queues drift apart when the CPU was the limit.

Now a batch is one sorted array of 16-byte entries. Coalescing is a merge of two such arrays, and batches
are issued in deadline order. Sorting also makes adjacent lists visible, and they share one read.

First 2 million `sift` vectors, one reference node on the real disk, 450 queries/s offered, three
alternating runs. The machine was too busy for either version to answer everything:

| | Scheduler's share of CPU | CPU ms per answer | Answered/s |
| --- | --- | --- | --- |
| Object per read | 7.5, 7.7, 7.4% | 2.36, 2.44, 2.33 | 348, 353, 351 |
| Array per batch, merged reads | 4.4, 4.4, 4.5% | 1.91, 1.91, 2.17 | 410, 402, 377 |

Prefetching the first page of the next completed read took verifying and scanning 260 cold lists from 375
to 332 µs in a separate experiment; prefetching all 12 KiB gave 352 µs.

## Stripe unit

Lists merge only if they are adjacent on one drive, and a long run on one drive delays the query. Same
data and node, memory-backed drives:

| Lists in a stripe unit | 1 | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| Reads for 128 lists, lists in clustering order | 110 | 109 | 107 | 104 | |
| Mean latency in ms at 450 queries/s, one run each | 2.95 | 2.90 | 3.19 | 3.37 | |
| Reads for 105 lists, neighboring lists ordered along a path | 93 | 84 | 79 | 76 | 74 |

A unit of 1 also merges, since lists 12 apart are adjacent. The unit is 4: it has three quarters of the
gain of 16. The machine was too busy to compare latencies for the last row.

## Reading across gaps

The small VMs' disks cost 18 µs for each read plus 0.6 µs for each KB, so reading a few unneeded lists to
save a read looked promising. Counted on the lists of 1,000 queries over 10M generated vectors, 117 lists of
8 KiB each:

| Stripe unit, largest gap | **4, 0** | 4, 2 | 8, 2 | 16, 3 | 32, 5 |
| --- | --- | --- | --- | --- | --- |
| Reads | 98 | 92 | 85 | 78 | 71 |
| MB | 0.96 | 1.02 | 1.06 | 1.16 | 1.37 |
| Modelled ms on such a disk | 2.34 | 2.27 | 2.17 | 2.11 | 2.10 |
| Ms on the busiest reference drive | 1.01 | 1.09 | 1.22 | 1.49 | 2.01 |

It would gain at most 10% there and lose on the target's drives, where bytes bind. It was not built.

## Coalescing

80% of 650 queries/s near one item, list cache off, memory-backed reference drives, two different items:

| Coalescing | Reads per answer | Busiest drive | Refused of about 2,600 |
| --- | --- | --- | --- |
| Off | 59, 144 | 57%, 82% | 67, 986 |
| On | 44, 64 | 39%, 48% | 37, 261 |

It works within one serving thread. A cancelled batch never leads another, because its extent may be
rewritten while its reads are in flight.

## Background transfers

A drive serves in order, so a query waits for any write ahead of it. While queries are active, loading
therefore uses transfers of 64 KiB (0.5 ms of a reference drive), starts each when its drive is idle, and
is capped at 4 MB/s for each drive. It waits at most 25 ms, so saturation cannot stop a repair.

With queries using half of the drives' bandwidth, this loaded 22-37 MB/s over 12 drives. Its effect on
the tail could not be measured on this machine: p99 without any writes varied from 35 to 79 ms.
