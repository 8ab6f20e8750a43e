# Trained embeddings on 40 nodes

**Goal.** 1 billion rows of `tower --norm-sigma 0.25`, built on preempted workers and served by 40 reference nodes with one down,
at 3.7 MB per query and 15,600 queries/s. [fleet-runs.md](fleet-runs.md) has the earlier runs, all of the easier preset.

## Questions for many machines

One machine with 32 cores builds 10M rows in minutes. At that size a training query still searches all 256 partitions, and the
tree has one level. 100M rows need about 15 core-hours and 150 GB of store, which that machine does not have.

1. **Does the build pass its gate at 40M to 100M rows, and do bytes and nodes per query keep their exponent?** This needs 40 hosts,
   because the nodes per query depend on the shards of 40 nodes. Each has three cores, and is also a worker and a part of the store.
2. **Does that hold at 1 billion, and does the tail hold over a network and separate disks?** Only if the first run shows that the build fits.

## What a rehearsal found

With hosts as loopback addresses of one machine, and with `scale_benchmark`:

| Finding | Effect at 1 billion rows | Fix |
| --- | --- | --- |
| The benchmark's store answered a missing key with a page that has no header of S3 | The controller retried forever | The store sends `x-amz-request-id` |
| One task read the whole id index back, beside the tasks that verify its buckets | About 200 GB through one worker | That task reads only the router and the graph |
| One process generated the query log | 7 minutes for 20 million queries | The workers generate it |
| The store ignored `If-None-Match` | Every write was refused | The bucket server creates such objects with a hard link |

## What only the machines found

The VMs have AMD EPYC cores without AVX-512, on which a build takes about twice the CPU time of one on Zen 5. All builds have
`--k-range 1000:3000 --max-excluded-ids 1000` and a logged query for 50 rows, and 5% of the workers a minute were killed or paused. From the
third attempt on, they were also cut off.

| Attempt | Outcome |
| --- | --- |
| 6d763a2c, 40M and 100M | Two `price` tasks crashed 25 workers each. A query that needs over 1,000 lists indexed its route beyond its 640 entries, which 10M rows had not shown |
| f0467ed0, 100M | Stopped after one trial. Nearly all 8 million training queries ask the partitions of the longest rows, and each of those read 4 to 5 GB. `cluster` took 185 s where its CPU time needed 58, and a trial 94 s for 20 |
| With fewer training queries, 100M | A store host was lost |
| The same, 100M and 1 billion at once | Two store hosts were lost; see below |
| Shortly before 95253d47, 100M, on 26 store hosts | See [Serving](#serving) |

### 1 billion

It ran on 80 store hosts with 400 workers, and from `search` on with 950 workers on 800 cores, beside the build of 100M. It was to have six trials instead of twelve.

| Stage, with its shuffle | Seconds | CPU µs per vector | The same at 100M |
| --- | --- | --- | --- |
| `pin` | 136 | 0.1 | 1 |
| `scan` to `build-tree` | 30 | 0.9 | 1.5 |
| `assign`, `store-rows` | 312 | 48 | 48 |
| `search`, `size-lists` | 117 | 10 | 41 |
| `cluster` | 187 | 41 | 120 |

No stage grew faster than the input, and the longest `cluster` task took about as long as at 100M. The build's objects peaked at 585 GB.

**What blocked it was the benchmark's store.** It has no replication, and two of its hosts were lost in the first `price` stage, with 2.5% of the objects of every
stage. In all, six VMs were lost in about 250 VM-hours, so 80 store hosts rarely survive an hour. The input was restored, and both builds began to
recompute their lost outputs. By then the remaining machine time could not cover the recovery, the trials and the serving, and the run was
stopped. **Nothing after `cluster` is known at this size: not the gate, the bytes per query, or the service level.**

The [growth up to 100M](#serving) also predicts 8.8 MB there, against the goal of 3.7. The next attempt needs, in this order:

1. A store that survives a lost host. `restore-input` is not enough, because a lost output whose inputs were deleted repeats most earlier stages.
2. Shorter tasks for the hottest partitions. They bound every trial at 30 to 90 s, however many workers there are.
3. A faster `pin`. It compares 12,600 calibration queries with a million logged ones on one thread, for 100 to 170 s. It also keeps only that million for training. It now uses up to eight threads, which was not timed.
4. Drives for four versions, or an explicit `--shard-overlap`. These disks hold one version of 1 billion rows, and a build uses a quarter of its drives.

## Serving

[The manual](../docs/benchmarks.md#40-machines) has the main runs. The build of 100M was preempted for its first 20 minutes, and lost 67 attempts and one worker VM.
No worker ran during the measurements, so no audit did. 26 of the nodes' VMs also held the store.

| The gate's MB at k = 1,000 / 3,000 | 1M | 10M | 40M | 100M |
| --- | --- | --- | --- | --- |
| `--norm-sigma 0.25` | 0.66 / 1.41 (6d763a2c) | 1.01 / 2.15 | | 2.65 / 4.82 |
| Without varying norms, one shard | | | 4.57 / 7.18 | |

**The exponent does not hold:** it is 0.21 up to 10M and 0.35 to 0.38 from there to 100M. The cause was not isolated then; it is [a divergence of the training](#the-growth-of-bytes). Above 20M rows the build has fewer training
queries for each row, the log is limited to a million, and the routing at 100M is at its budget of 1 MB for every k.
The nodes per query do hold, because every node has the hot lists.

| Run | Offered/s | Seconds | Answered/s | Missed | Mean ms |
| --- | --- | --- | --- | --- | --- |
| 100M, uniform popularity | 3,000 | 8 | 2,916 | 2.1% | 9.1 |
| The same with a timeout of 100 ms | 16,000 | 10 | 8,757 | | 28 |

At a third of saturation the mean is already over 8 ms: a query takes 4 ms of one core and 2.5 ms of network, and one in a hundred reads 1,300 lists.

**Not measured.** A load generator and a node were lost during the third run at 70%. The report waits for every generator, so the results of that run, of a kill
at that rate and of the queries during a publication were never merged, and `measure-recall` and `check-ids` did not run at 100M. The publication itself, of a second version of
10M rows under 1,000 upserts/s with three nodes down, took 7.2 s. None of its 45,110 upserts failed, and 99% were acknowledged within 630 ms and visible within 200.
The writer also sent 10 queries/s, of which 34 of 458 were refused.

**An unneeded [recalibration](bugs/popular-query-causes-recalibration.md).** After 5 s of Zipf traffic from the log's own distribution, the controller recalibrated the index of 10M rows, whose recall was 0.906 to 0.908 with
no query below 0.80. The new version read 155 lists at k = 1,000 instead of 123. The measurements are of the first version.

## Questions for the second series

The 20 nodes of one machine have no network, no disks and a tenth of the rows, so they cannot answer these. Each needs 100M rows, and the first needs the 40 hosts.

1. **Why did no rate hold?** Divide a query's time into queueing, routing, reads, scans, network and waits for other nodes, and each machine's time into user, kernel, steal, idle and disk.
2. **Why do bytes grow faster above 10M rows?** Lift the suspected limits in groups, each in a build of 100M rows on a second set of workers: the number of training queries, the partitions that
   they search, and the room of hot rows. Lift the routing budget and the tail rule in recalibrations.
3. **Where does the build's time go?** For each stage: when half, 90% and all of the hosts had finished, what they did until then, and why the last were last.

## Where the time goes on 40 machines

100M rows of `tower --norm-sigma 0.25` on 40 VMs of three Zen 4 cores, with a controller and four load generators on VMs of their own. **This is far below the brief's proportions:** a node has 2.5 million vectors instead
of 5 billion. The VMs share their hosts with others, their processors vary by up to a factor of 2, and their traffic goes through tunnels that use their cores. The audit is off. `benchmarks.fleet.breakdown` made the tables.

### The build at e8b30535

It took **1,862 s**, and 81 more to load, on 128 cores with 212 workers, of which 118 were killed, paused or cut off in the first 12 minutes. That wasted 0.5% of the CPU time. Its tasks took 66,800 CPU s,
so **the limit for this algorithm is 519 s**. Repeated stages are summed. The shares are of the time until 90% of the hosts had finished.

| Stage | Limit, s | Half; 90%; last host, s | Cores: user; kernel; steal; idle | Tasks: running; runnable; blocked | Network GB | Last task: start; s; CPU s; MB read |
| --- | --- | --- | --- | --- | --- | --- |
| `pin` | 1 | 0; 0; 44 | | | 0 | 0; 44; 65; |
| `scan` | 1 | 7; 8; 9 | 10%; 27%; 17%; 47% | 8%; 8%; 85% | 23 | 5; 3; 0; |
| `assign` | 15 | 23; 25; 26 | 59%; 20%; 8%; 13% | 40%; 34%; 26% | 57 | 19; 7; 2; 4 |
| `store-rows` | 2 | 10; 13; 14 | 18%; 30%; 12%; 40% | 16%; 22%; 62% | 54 | 12; 2; 1; 67 |
| `search` | 15 | 23; 27; 38 | 52%; 14%; 7%; 27% | 44%; 39%; 16% | 35 | 0; 38; 15; 33 |
| `size-lists` | 5 | 20; 22; 22 | 24%; 29%; 14%; 33% | 12%; 20%; 67% | 98 | 8; 14; 3; 327 |
| `cluster` | 58 | 101; 114; 142 | 52%; 20%; 11%; 17% | 37%; 45%; 18% | 328 | 0; 142; 79; 3,952 |
| `price` x 13 | 30 | 94; 124; 152 | 24%; 24%; 11%; 42% | 20%; 20%; 59% | 344 | 22; 130; 27; 509 |
| `trial` x 12 | 177 | 351; 403; 582 | 43%; 23%; 12%; 22% | 28%; 40%; 33% | 1,186 | 25; 556; 228; 21,565 |
| `shuffle` x 31 | 18 | 127; 195; 258 | 9%; 24%; 11%; 56% | 13%; 13%; 73% | 597 | 0; 255; 28; 2,692 |
| `spill` | 46 | 63; 73; 86 | 63%; 14%; 8%; 15% | 44%; 46%; 11% | 119 | 0; 86; 50; 290 |
| `pack` | 26 | 38; 44; 63 | 58%; 15%; 9%; 18% | 42%; 38%; 19% | 89 | 0; 63; 25; 208 |
| `verify`, `shard` | 8 | 30; 34; 46 | 28%; 25%; 15%; 33% in `verify` | 20%; 22%; 58% | 122 | 13; 32; 18; 181 |
| `measure` x 4 | 115 | 328; 342; 356 | 34%; 34%; 13%; 19% | Not valid: its threads are too short to sample | 851 | 288; 67; 18; 593 |
| `calibrate` x 4 | 0 | 0; 0; 19 | | | 0 | 0; 18; 16; 12 |
| **All** | **519** | **1,216; 1,427; 1,861** | 36%; 25%; 12%; 28% | | 3,904 | |

A blocked task waits for the store, whose objects were nearly all in the page cache. The store and the tunnels run on the workers' cores, and the 3.9 TB that they moved are most of the kernel's share.

**Why the last were last:** more work, not faults or slow machines. The long tails add up to 434 s. In `search`, `cluster`, `trial`, `spill` and `pack`, the last task started at once and ran for the whole stage. It has a partition of
the longest rows, which receives most training queries: 3 to 4 GB and 50 to 79 CPU s when it measures them, against a median of 0.1 to 0.3 GB and 4 to 11 s. `pin` is one task.
Nine of the 13 `price` stages, and their shuffles, also sent 17 GB of training queries that had not changed.

### Queries at e8b30535, with the phase timers

A second set of 30 VMs was building meanwhile. A query reads 3.6 MB in 441 lists on one node. **The limit** is the nodes' cores: 11,500 queries/s at 3.5 ms each, where the drives allow 16,800. With a timeout of 100 ms the fleet answered 8,560.

| 6,100 queries/s for 20 s; mean ms | Typical | Slowest 1% of the answers | Control: typical; slowest |
| --- | --- | --- | --- |
| **Latency** | **11.99** | **26.66** | 4.16; 26.51 |
| The generator's delay | 0.32 | 9.06 | 0.28; 9.56 |
| Network, client and earlier attempts | 4.20 | 11.54 | 3.88; 16.95 |
| Queueing | 0.28 | 0.20 | |
| Routing | 0.46 | 0.44 | |
| Read system calls, and other queries | 3.92 | 3.24 | |
| Waiting for the drives | 1.96 | 1.46 | |
| Scans | 0.83 | 0.70 | |
| Waiting for other nodes | 0.01 | 0 | |
| Lists | 409 | 351 | |

| Generator | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Steal, share of its cores | 43% | 19% | 2% | 43% |
| Missed at 6,100 queries/s | 69% | 15% | 5.3% | 63% |
| Missed at 3,000 | 41% | 11% | 1.9% | 3.0% |
| Missed in the control | 50% | 1.0% | 0% | 14% |

The median node ran for 55% of the time and the busiest for 70%. A disk took 1.1 to 2.3 ms for each of 18,000 to 70,000 reads/s, and was at most 68% busy. Nodes lost 0% to 30% of their cores to steal, and the dispatcher gave
those with the most a third of the load.

**Why no rate held.** The round trip takes 4 of the 8 ms that the mean may have, and an idle node needs 5.6 ms for 416 lists, so even 1,500 queries/s had a median of 10.4 ms. No policy can fix that, only fewer bytes. Then a query has 8 ms left for any stall, and
most misses are those of a stalled generator: the slowest answers are ordinary queries, and 89% of the misses are timeouts. The client's second attempt, after 11 ms, went out for 7% of the queries and mostly came too late.

## The growth of bytes

The mean lists of the calibration's pilot at k = 1,000 / 3,000, in one shard with 8 copies except for the last column, which is the fleet's with 4. All have 4-bit codes and 211 to 216 entries in a list.

| 1M | 3M | 10M | 30M | 100M |
| --- | --- | --- | --- | --- |
| 67 / 158 | 77 / 186 | 90 / 218 | 116 / 259 | 262 / 494 |

The exponent is 0.13 to 0.23 up to 30M, so the growth is a step and not a curve. I had planned to lift each limit at 100M rows, but such a build takes half an hour, so each was lowered at 10M rows to what it is at 100M.

| Suspect | Evidence | Verdict |
| --- | --- | --- |
| The log's limit of a million, and fewer training queries | The share at 100M is 0.77. With that and two thirds of the log, 10M needs 92 / 221 | 2% |
| The memory for a partition's queries | With a tenth: 96 / 221 | 1% to 7% |
| The routing budget of 1 MB | At 100M it lost 0.004 of the recall against 1,024 groups | A few percent; not recalibrated |
| The tail rule | The mean recall is 0.906 to 0.908 at 100M and 0.905 at 10M | Not binding |
| Cold lists that outrank hot ones, my first guess | 0.1 of a query's best 512 lists are cold | Wrong |
| Too few bits, my second guess | Of the best 1,000 rows, 96.2% are in an answer for k = 3,000, and 94.6% among its first 1,000 | Small |
| The long rows that every query searches | With 3% instead of 10%, and a tenth of the searched partitions: 90 / 209 | None alone |
| **The same, and a tenth of the asked partitions** | **216 / 375**, with the same loss in the first groups as at 100M | [The training of the routing diverged](bugs/routing-training-diverges.md) |

The levels above the partitions were not examined. With 24 copies instead of 8, 10M needs 93 / 197, so more space gains little.

## After the changes

The same machines, an hour later and without the second set. The build is 7aa4ee7c, which has "build: send the training queries only when their routes change", with "clustering: train a list's routing only on its partition's queries".
Its lists take 37.4 GB, as before. `check-ids` found each id once in both builds.

| At k = 1,000 / 3,000 | e8b30535 | After |
| --- | --- | --- |
| The gate's MB | 2.43 / 4.71 | **1.26 / 3.13** |
| Recall of 4,000 unseen queries | 0.910 / 0.908 | 0.907 / 0.907 |
| Their share below 0.80 | 0.1% / 0% | 0.05% / 0% |
| Served MB; CPU ms; lists, mean and p99 | 3.6; 3.5; 441, 1,500 | 2.2; 2.5; 257, 1,020 |
| Answered/s with a timeout of 100 ms | 8,560 | 12,380, with a node down |
| The limit of the nodes' cores | 11,500 | 15,500 |

### The build

It took **1,590 s** instead of 1,862, with 137 faults, against a limit of 484 s. Only these stages changed by more than 20 s:

| Stage | Limit, s | Half; 90%; last host, s | The last before | Cores: user; kernel; steal; idle | Network GB |
| --- | --- | --- | --- | --- | --- |
| `price` x 13 | 20 | 50; 59; 78 | 152 | 33%; 24%; 10%; 33% | 148 |
| `shuffle` x 22 | 9 | 58; 78; 107 | 258 | 12%; 28%; 10%; 51% | 294 |
| `trial` x 12 | 181 | 346; 391; 555 | 582 | 46%; 23%; 11%; 20% | 1,165 |
| `measure` x 4 | 96 | 307; 321; 334 | 356 | 30%; 31%; 14%; 24% | 769 |
| **All** | **484** | **1,066; 1,196; 1,589** | 1,861 | 41%; 25%; 11%; 24% | 3,301 |

Not resending the queries gains the 225 s of the first two rows. The build is 3.3 times its limit, and these stand in the way. None was tried.

1. **Long tails, 393 s.** 164 s are in `trial`, whose hottest task reads 1.6 GB on average and keeps a sample of it; the owners could sample instead. 63 s are `pin`. A task that measures all queries would have to be divided.
2. **The store and the tunnels take a quarter of the cores,** and the hosts another ninth. `trial` moves 97 GB each time, because a query goes to every partition with one of its results.
3. **`measure` is bound by requests:** 21 million reads in the first build, about 1,500 for each query of its largest round.

### Queries

One node was down. The generators were the three or four of eight that missed least in a control, but the steal moved among the VMs from minute to minute. *Old* is e8b30535 with the timers and its own lists, *new* is dec6878d.

| 6,100 queries/s for 60 s, in order | Missed | By generator | Mean ms | Steal: nodes' mean; generators |
| --- | --- | --- | --- | --- |
| Old | 18.0% | 20%, 16%, 17%, 18% | 12.5 | 12%; 6% to 15% |
| New | 10.6% | 8.9%, 16%, 7.2% | 9.5 | 12%; 8% to 14% |
| Control, 30 s | 2.0% | 2.1%, 4.0%, 0% | 3.8 | 5%; 5% to 13% |
| New, with a second node killed at about second 30 | 22.4% | 13%, 35%, 19% | 10.3 | 14%; 12% to 21% |
| Old | 14.2% | 9.4%, 23%, 10% | 11.9 | 10%; 4% to 10% |
| New | 26.1% | 20%, 47%, 12% | 10.6 | 14%; 11% to 31% |

**The goal is missed:** neither the service level nor the control's share held. The kill is invisible in the noise: seconds 28 to 33 had 397 to 1,024 misses each, and others up to 2,715.
At 3,000 queries/s two quiet generators missed 1.7% and 1.9%, and a stalled one 33%. An earlier series of four trials is void: one generator failed to start, and the others then ran different trials at once.

| Mean ms in the first new run | Latency | Generator | Network | Queue | Routing | Read calls, other queries | Drives | Scans | Other nodes | Lists |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Typical | 8.72 | 0.24 | 3.83 | 0.22 | 0.43 | 2.33 | 1.11 | 0.54 | 0.01 | 240 |
| Slowest 1% of the answers | 21.26 | 3.19 | 10.64 | 0.43 | 0.58 | 3.70 | 2.08 | 0.61 | 0.01 | 303 |

The median node's core was 29% user, 23% kernel, 7% steal and 41% idle, and its disk 53% busy. The worst lost 44% to steal.

**What stands in the way.** A timeout of 100 ms shows the queries that would have missed. Two generators with under 2% steal then had means of 7.7 and 8.2 ms, and 2.4% and 2.5% of their answers took over 20 ms:

| Lists | Under 250 | To 500 | To 1,000 | More |
| --- | --- | --- | --- | --- |
| Share of the queries | 61% | 31% | 6.6% | 1.3% |
| Median ms | 5.4 | 7.9 | 11.5 | 19.0 |
| Over 20 ms | 1.2% | 2.2% | 5.9% | 43% |

Even the smallest queries miss twelve times the allowed share, on nodes that lose 8% of their time to steal and up to 35%. The largest are another quarter of the misses: on a virtual disk they take 19 ms.
Only hosts without steal can tell how much of the rest is the system's own.

**The new serving code is probably worse on this network.** Both programs served the new lists in trials of 12 s, in the order new, new, old, old, new:

| | Missed with a timeout of 20 ms | CPU ms per offered query | Nodes' steal | Over 20 ms with a timeout of 100 |
| --- | --- | --- | --- | --- |
| Old program | 11.9%, 5.8% | 2.9, 2.7 | 14%, 11% | 8.9%, 10.9% |
| New program | 30.8%, 17.7%, 19.1% | 3.2, 3.1, 3.4 | 20%, 16%, 15% | 7.2%, 6.9%, 13.2% |

The steal was higher in the new program's trials, and may explain some of it. But on average only the new one misses more with the short timeout than with the long one, and it then makes 6% more reads for each MB and refuses about five times as many queries after routing.
The suspect is the [division of late scans](divided-scans.md): `DivideScan` plans as if a helper were no round trip away, and here it is 3 to 4 ms. This was not isolated. A [limit on the round trip](divided-scans.md#a-slow-network) followed, after the machines were gone.
