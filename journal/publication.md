# Publishing, loading and switching versions

## Problem

A version must become current on all nodes without a mixed answer or a refusal, while nodes, etcd, the
controller and the store may each be down, and loading it must leave the tail latency nearly unchanged.

All timings are from one node pinned to one core of a shared machine with a load average of 25-70, with
memory-backed reference drives, the list cache off, and 1M `text` vectors (270 MB of lists).

## Decisions

| Decision | Alternative | Reason |
| --- | --- | --- |
| One etcd record per index holds pointers, epoch, denylist reference and placements | A key for each | One compare-and-swap is the whole transition, so it is a pure function that tests run with a simulated clock. The backup is that record |
| A node's record has no lease; only a separate liveness key does | One leased record | An expired lease would remove the routes of a node that is cut off only from etcd. Now it demotes them |
| Shards are named by a hash of their contents | By version and number | A recalibrated version shares placements and extents with no special case |
| A node never accepts an older or missing index record | Mirror etcd | An etcd that returns empty would unload every index |
| The drive layout is an unsynced hint, and a restart verifies every list | A journaled allocator | Old, empty and corrupt disks become one case |
| A second rollback is refused | It toggles | A retried request would bring back the bad version |
| A denylist is staged and loaded before its epoch | One step | Nodes would refuse queries while they parse it |

A rollback takes 6.5 ms at the median and 16 ms at most over 20, until the node has applied it. Denying
1,000,000 ids takes 0.44 s, and one more id 0.35 s, because each revision is a whole object.

## The denylist's data structure

The guess was that a hash set of a million ids would miss the CPU cache and that a Bloom filter over a
sorted array (commit f32027b, removed by cad7f2b) would beat it. It did not. CPU time per absent id:

| Structure | 1,000 ids | 1,000,000 ids | Memory at 1,000,000 |
| --- | --- | --- | --- |
| Binary search | 68 ns | 253 ns | 8 MB |
| Bloom filter, then binary search | 5.1 ns | 15.5 ns | 10 MB |
| **`absl::flat_hash_set`** | 4.8 ns | 12.5 ns | 19 MB |

A miss in that set reads only its 2 MB of control bytes, which is the size of the filter.

## Loading under load

An idle node loads the 270 MB in 0.5 s. Under load the drive throttle stretches that to 12-16 s.
`benchmarks/version_switch.py` compares the publication with the period before it. Each cell is before,
then during:

| Loader | Queries/s | Mean, ms | p99.9, ms | Refused |
| --- | --- | --- | --- | --- |
| 2 MiB batches | 1,400 (goodput 2,026) | 1.8, 2.1 | 8.8, 16.7 | 0, 4 |
| | | 1.8, 2.0 | 13.2, 13.5 | 0, 0 |
| | | 2.7, 3.2 | 19.5, 19.4 | 241, 248 |
| 2 MiB batches | 900 | 3.0, 3.1 | 16.9, 16.8 | 2, 10 |
| | | 2.8, 4.0 | 16.0, 18.2 | 1, 3 |
| | | 3.0, 4.7 | 17.2, 19.5 | 0, 117 |
| The same under `SCHED_IDLE` | 900 | 3.0, 2.7 | 16.9, 13.9 | 0, 0 |
| | | 3.3, 3.2 | 17.6, 16.2 | 10, 1 |
| | | 2.7, 3.6 | 17.8, 15.7 | 17, 48 |
| 384 KiB batches | 900 | 3.8, 5.2 | 16.7, 19.2 | 0, 106 |
| | | 3.8, 4.6 | 19.2, 19.1 | 70, 154 |
| | | 5.0, 5.5 | 19.5, 19.6 | 315, 293 |

Other processes on the core dominate these tails: the saturation rate varied between 1,128 and 2,355
queries/s, and the 20 ms timeout caps p99.9. They neither show nor refute the goal of at most +20%, which
needs a quiet machine. They do suggest that the loader's CPU time matters more than its drive time.

A scheduler trace (`perf record -e sched:sched_switch`) isolates that: how long the loader's threads hold
the core while the serving thread is runnable. Two alternating runs of 9 s each, at 800 queries/s:

| Batch | Longest stall | Stalls over 1 ms | Loader's share of the core |
| --- | --- | --- | --- |
| 2 MiB | 8.0, 7.7 ms | 54, 30 | 9.5%, 6.7% |
| **384 KiB** | 2.2, 2.2 ms | 5, 4 | 7.7%, 9.5% |

The loader therefore uses 384 KiB while queries run. `SCHED_IDLE` was at first rejected although it looks
best above, for fear that a busy core would starve loading and repairs without limit.

### `SCHED_IDLE` after all

On eight VMs a publication still raised p99.9 by 24%, 121% and 2%. The comparison was repeated with a
control period and on quieter machines: eight two-core VMs, each a one-node cluster with the node pinned to
one core, drives and store on its disk, 2M generated vectors (407 MB), 350 queries/s and a 200 ms timeout.
Each VM alternated the two loaders. Cells are the median and the range of during / before.

| Loader | Runs | Load time | Mean | p99 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| Normal priority | 11 | 18 to 21 s | 1.29 (0.42 to 1.64) | 1.42 (0.34 to 2.10) | 1.24 (0.22 to 2.08) |
| **`SCHED_IDLE`** | 5 | 22 to 24 s | 0.96 (0.77 to 1.03) | 0.99 (0.71 to 1.11) | 0.99 (0.68 to 1.24) |

Another 5 and 11 runs took 24 to 27 s and overran the script's period, mostly on the VMs with the most
steal. With the CPU out of the way no effect of the drives remained, so their pacing was left as it was.

The starvation is bounded after all: the policy has a weight of 3 against 1,024, so four loader threads keep
about 1% of a saturated core, against the 8% that they use. It applies only to versions that are not yet
served. Repairs and new replicas of a served version keep the normal priority.

The last view that refers to a version owns its centroids, and a serving thread was always the last to drop
it. A background thread now does. That was found by reading, and is too small to measure at this size.

## A slow drive

With 30 ms added to one drive on one of two nodes, at 600 queries/s, the node excluded the drive after
2.2 s and had reloaded its 81 MB shard 0.4 s later. 139 queries missed their 20 ms deadline until then,
and none afterwards. Faster detection would avoid most of them, but a false alarm reloads the whole node,
and a healthy SSD can pause for garbage collection. Scans now leave a stalled drive long before it is
excluded; see [failure-detection.md](failure-detection.md).

## A failure: waiting on the wall clock

With the toolchain's glibc, `std::condition_variable` converts deadlines to the wall clock.
`TimePoint::max()` overflowed, and the leading controller spun on one core with every test passing. A
clock step would also have suspended retries. Timed waits now use `poll` or Abseil (commit 6437692).

That commit missed garbage collection, the waits for a build and for its stages, and the C++ client's route
refresh came later. It also blamed the wrong library: glibc has the monotonic wait, but the toolchain's
libstdc++ is configured without it. Defining `_GLIBCXX_USE_PTHREAD_COND_CLOCKWAIT` would fix every wait in one
line, but is a private macro and needs a minimum glibc. They now share `SteadyConditionVariable`.

`tests/test_wall_clock_step.py` extends every wait for a wall-clock time by a day, inside the libraries too,
which is the effect of a step at the worst moment. All three of its tests failed before. gRPC converts some
internal deadlines to the wall clock, and a cluster starts, builds and answers regardless. The AWS SDK and
Arrow also import `pthread_cond_timedwait`; an S3 store was not tested with a step.

## What remains of a publication's cost

On two-core VMs, each publication was compared with two equally long periods before it. Cells are those two,
then the publication.

| Loading and switching a version | p99.9, ms | Misses | Queries per period |
| --- | --- | --- | --- |
| 8 nodes, 819 MB each from one S3 server in 61 s | 14.5, 14.5, 17.3 (+19%) | 4, 8, 44 | 171,000 |
| The same again | 23.9, 17.9, 17.7 (-1%) | 193, 69, 55 | 171,000 |
| One node, 407 MB from its own disk in 22 to 30 s: ten rounds of three | At most +20% in 7 rounds; -13% to +24% where measurable | 77, 106, 142 in all | 310,000 in all |

The one-node rounds ran on two VMs at 374 to 417 queries/s, against goodputs of 534 and 595. Two effects remain.

- On eight VMs the download passes through the tunnel that also carries the queries. A plain `curl` download
  at 15 MB/s, with no loader at all, took the mean latency inside four quiet nodes from 2.4-3.4 ms to
  5.4-6.4 ms. Direct writes at 15 MB/s took it to 3.1-4.8 ms, and 5 MB/s of download had no visible effect.
  One publication with `node.background_mb_per_s = 1.5` took 112 s and was inconclusive: it missed 0.16%,
  and the two periods before it 0.38% and 0.34%.
- On one of the two one-node VMs, five of the first nine publications had 20 to 27 misses each, and none of the
  next six had any. Periods without a publication had such bursts too, less often. The cause was not found.
  The guess was the first write to preallocated space, which changes the file system's metadata. It is wrong:
  on ten VMs, 14 s of direct reads beside such writes at 15 MB/s never took over 7 ms, and beside overwrites up to 15 ms.

Ten four-core VMs, with 655 MB to load per node for two replicas and 983 MB for three. Cells are the period
before the publication, then the publication. Steal is that of the worst node's serving core.

| Replicas, queries/s | Load time | Missed | p99, ms | p99.9, ms | Steal |
| --- | --- | --- | --- | --- | --- |
| 2, 6,300 | 56 s | 0.070%, 0.150% | 13.5, 14.4 | 18.9, refused | 29%, 41% |
| 2, 5,600 | 86 s | 0.38%, 0.25% | 16.5, 15.8 | Refused in both | 31%, 37% |
| | 65 s | 0.16%, 0.28% | 15.2, 15.8 | Refused in both | 34%, 38% |
| 3, 6,300 | 109 s | 0.002%, 0.003% | 9.5, 11.6 | 12.3, 15.6 | 1%, 13% |
| | 108 s | 0.057%, 0.066% | 13.8, 13.9 | 18.6, 18.9 | 9%, 8% |

The tail follows the steal. After the fourth row's load had ended, p99.9 rose further, to the 18.6 ms of the
fifth row's first period, so the hosts and not the loader explain at least part of that +27%.

## The rules in detail

These are the rules of release 0.5.0.

Each tag keeps the `controller.stored_versions` newest of its stored builds. Replaced recalibrations and
rebuilds expire before any build, and refused ones are counted separately. A tag's last build without
`--no-publish` stays until it or a later build is published. The version that an unpublished tag
last served does not count, and stays until the tag is served again or deleted.

A finished build is published automatically, unless it has `--no-publish`. Each node reads back and
verifies every list that it writes. The pointer then moves in one step, when every shard has a replica
and every live node has finished. A dead node delays that until its lease expires. A stuck one delays it
by `controller.publication_straggler_timeout_s` or by the loading time so far, whichever is longer. If a
minority of stuck nodes holds all replicas of a shard, another node then loads it.
The replicas of a node whose drives are full move to other nodes.

Only one node or a minority counts as stuck. While more are unfinished and the served version is ready on more nodes than the new one,
the pointer stays. The publication is refused if they cannot load the version, or after 40 times that delay, by default 20 minutes or more.

While queries run, loading occupies 5% of each drive's time, including the read-back, in transfers of about
0.5 ms. The node measures its drives for this. The repair of a served shard occupies 50%, and so does loading one that has no ready replica.
Loading also uses only the CPU time that queries leave idle, so a saturated node loads very slowly.

A second rollback is refused, and so is one from a complete version to one with an unavailable shard. Builds that finish while
publication is paused stay `stored`. A publication that was refused after it had started stays refused under its request id.

A recalibrated version shares the lists of the version that it replaces. It needs no drive space and
leaves the standby version in place. `reshard` and an automatic rebuild after drift leave it in place
too, but need the space of a version.

An index's record in etcd is limited to 1 MiB, which holds about 2,000 shards or 100 model tags of 40
shards each. Beyond that, `build` and the publication of a `stored` version fail with `RESOURCE_EXHAUSTED`.

Queries of a canary obey the denylist, and are neither audited nor sampled for calibration.
A tag has one canary, which takes the drive space of a version until it is published, `flashvec unload`
removes it, or another version is loaded or built and published. It answers until that version has loaded,
unless the version fits only in its space; if the version is then refused or stopped, the canary is loaded again.
Recalibrations and rebuilds leave it in place.
