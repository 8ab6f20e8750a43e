# Detecting nodes that are alive but cannot answer

## Problem

A dead or paused node is silent, and silence is detected within a few round trips. Three faults left
a node that answered every ping and kept its lease, so clients kept sending it its full share of the
queries; see [fault-testing.md](fault-testing.md) and [publication.md](publication.md).

| Fault of one node | Cost | Cause |
| --- | --- | --- |
| Its packets to other nodes are lost | About 4% refused | It waited until the deadline for replicas that it already knew to be silent. The client had no time left for another node |
| Its disk is limited to 50 operations/s | About 6% refused | Expired reads leave the backlog, so the node reported almost no load and attracted work. Hedges covered 5% of its scans. The drive monitor compares drives, and all were slow |
| One drive takes 30 ms longer | 139 misses | The monitor needs 2 s, because a false alarm reloaded the whole node |

## Decisions

| Decision | Alternative | Reason |
| --- | --- | --- |
| A call fails at once with `UNAVAILABLE` if every replica has been silent for longer than the query's remaining time | Fail as soon as all are suspected | Suspicion takes 2 ms, which any loaded machine exceeds. A query with a long timeout would fail for nothing |
| A read that is incomplete after 5 ms marks the thread's drives as stalled. Its scans go to another replica, running ones are hedged at once, and a bit in the load word tells peers and clients | Add the read latency to the load | The load also decides admission, so a node with the only replica would refuse queries after every hiccup, and receive no reads that could correct the estimate. The flag only reorders replicas |
| The avoidance lasts 4 ms, and doubles up to 512 ms while stalls recur | A fixed period | A short one lets a lasting fault delay many queries, and a long one moves a node's whole load for one hiccup |
| The whole scan moves | Fetch only the slow drive's lists from the other replica | Capacity for one lost node is provisioned anyway, and it also covers faults of all drives |
| A failed drive's stripes are downloaded onto the emptiest drives | Restripe every partition over the remaining drives, as before | A twelfth of the bytes and of the time as a last resort. One drive then holds two stripes of a partition until the next version |

Two corrections to replica choice came with this. It compared loads but ignored the round trip, so a
node with 0.7 ms of queued work sent its own shard's scans over a 2.4 ms network. And a scan's hedge
was due after 1.5 times its predicted duration even if the second replica could not finish by then.

A test that failed once on a loaded machine found a hole. If the other replica was briefly suspected, a
scan started on the stalled local drives, and with the hedge budget spent it stayed there until its
deadline. A stall now counts as a failure after four hedge delays, as silence does. With six test
processes on two busy cores, 5 of 38 runs failed before and 0 of 360 after.

## Results

[benchmarks-0.2.0.md](benchmarks-0.2.0.md) has the figures for lost links and the slow disk: at most
0.007% instead of 4% and 6%. The client's routing and hedging changed at the same time
([client-routing.md](client-routing.md)), and only 5% of the queries still need a second node. No run
separates those gains from the ones here.

The slow drive was measured with a patch that adds the 30 ms at a set time, on two nodes and their client
in one two-core VM, at 600 queries/s. Three runs on each of two VMs:

| Misses in the 5 s before | In the 10 s after | Drive excluded after |
| --- | --- | --- |
| 0 | 0 | 3.7 s |
| 10 | 0 | 4.1 s |
| 25 | 9 | 6.4 s |
| 33 | 5 | 3.1 s |
| 26 | 9 | Not within 10 s |
| 120 | 423 | Not within 10 s |

The last VM was missing 4% before the fault. Exclusion is slower than the former 2.2 s, because an avoided
drive gives the monitor few samples. The lists of both loaded versions were on other drives 1.2 to 1.5 s later.

## Excluding a drive that is avoided

The delay was reproduced on one machine at a load average of 50 to 110 on 32 cores: two nodes with 12
memory-backed reference drives each, no list cache, 500,000 vectors and 600 queries/s. A patch added the
30 ms and logged each drive's statistics every 250 ms. Those traces showed three faults.

- A window lasted until the median drive had 32 reads. At k = 100 to 300, an avoided drive gets about 3 per
  second, although each of them took 30 ms against 0.6 ms on the others.
- A drive is exempt while it is hot, and that test compared its completed *and dropped* reads with the median
  of the completed ones. Hedges cancel reads on all drives, so the slow drive looked hot and its count restarted.
- Found by reading: busy time without a completed read counted as a stall, but only background transfers
  produce it. A drive that was loaded and not yet read, as after an exclusion, would have been excluded.

A window now needs one read on the median drive. With fewer than 32 it has half the weight, so the same drive
must be the outlier in eight consecutive windows. The thresholds of 8 times the median and 5 ms are unchanged.
Each rule was replayed over the same ten traces of the old binary for each range of k:

| Rule | Worst time to exclusion, k = 1,000 to 3,000 | k = 100 to 300 |
| --- | --- | --- |
| Old | 18.8 s | 16.5 to 20.8 s, and not within 15 or 21 s in four |
| Sparse windows alone | 11.5 s | 4.0 to 5.5 s |
| Dropped reads in the median alone | 9.8 s | As the old rule |
| **Both** | 4.0 s | 4.0 to 5.5 s |
| Both, and a hot or moderately slow window keeps the count | 4.0 s | 4.0 to 5.5 s |

Two of the first column's traces end, at the old rule's 2.3 and 2.8 s, before the rules with sparse windows
decide. The last rule was rejected, because a saturated healthy drive near the hot limit would accumulate a
count. Probe reads would bound the time under any traffic, but were not built: they need a second asynchronous
reader, and an unwritten block says nothing about the flash. Alternating runs of the old and the new binary:

| k | Before, s | After, s |
| --- | --- | --- |
| 1,000 to 3,000 | 2.0, 2.8, 2.3, 6.5 | 4.3, 3.0, 6.3, 2.0 |
| 100 to 300 | 19.3, 20.8, 18.5, 19.5 | 4.8, 4.3, 4.3, 4.0 |

The first row shows no gain. The old binary's six earlier runs there took 4.0, 4.3, 9.5, 9.5, 9.8 and 18.8 s,
the last at a load average of 109. In the run of 6.3 s, popular queries made the drive hot for one window.

No healthy drive was excluded in 45 runs, of which 9 had no fault: 5 to 50 queries/s, an overload, and a hot
item. Replayed over their 2,339 windows, the new rule's highest count on a healthy drive was 0.5 of the 4 that
exclude it. Real SSDs were not measured. Two cases remain with the stall detector alone: a drive that is both
[slow and always hot](bugs/slow-hot-drive-stays-in-service.md), which was fixed later, and one whose reads never return, until the kernel fails them.

## A test of two paused replicas

The immediate `UNAVAILABLE` made a unit test fail at random, and the test was first changed to accept either
code. The cause was a replica that had just been resumed and was still suspected. The tests now wait for the
coordinator's opinion of its peers, and expect one code in each state. Ten processes and four busy loops on two
cores then exposed an older race: in 6 of 300 runs there was no hedge, because nothing forced the choice of the
paused replica. With a view that does, 600 of 600 runs passed.

## Getting a cluster that holds the service level

The first attempts at the 20 ms deadline could not show a fault's cost, because the fault-free cluster
missed it. On 8 VMs at 1,000 queries/s:

| Index | Nodes per query | Missed |
| --- | --- | --- |
| 2M vectors, shards overlapping by partitions, 3x | 1.45 | 4.1% |
| 10M, the same, on VMs chosen for low steal | 1.15 to 1.25 | 0.6%, 1.3% |
| 4M, overlapping by groups, 4x, `--skipped-share 0.02` | 1.06 | 0 |

In the second, 0.8% of the one-node queries took over 20 ms, and 11% of the others. The hosts' steal
moved between 0 and over 100% of a VM's busy time within minutes, and a busy loop does not predict it.

With one node down, two shards have a single replica, and a stall of that VM can no longer be hedged. That
is the likely cause of the three missed trials of twelve: each had at most 2 misses in the fault's first second, when
detection happens. The next section tests that.

## Two replicas or three

Ten VMs with four cores instead of two, so that the network tunnel has a core of its own. The first ten that
started held 7,000 queries/s with no selection. The index has 4M vectors in 10 shards with overlap 4. Each
node was paused in turn for 10.5 s, and every VM logged the steal of its serving core. Cells are the share
missed in the 10 s after each pause, and bold ones had a node with 20% to 45% steal during that time.

| Replicas, list cache | Queries/s | Missed after each pause, % |
| --- | --- | --- |
| 2, off | 6,300 | 0.39, 0.54, 1.5, **0.29**, **0.61** |
| 2, on | 6,300 | 0.12, **0.30**, **0.18**, **1.1**, 0.013, 1.0 |
| 3, on | 6,300 | 0.32, **0.21**, **0.059**, **0.083**, **0.008**, **0.046**, 0.010, **0.030**, 0, 0 |
| 2, off | 5,600 | 0.061, 0.068, 0.105, 0.16, **2.9**, **0.12**, **0.20**, **0.37**, **7.5**, **5.5** |
| 3, off | 6,300 | 0.073, 0.067, 0.89, 4.6, 7.1, 6.7, 3.8, 1.7, 0.69, 0.32 |
| The same runs without one of the four generators | | 0.036, 0.032, 0, 0.22, 0.006, 0.22, 0.013, 0.036, 0, 0.38 |

The goodput in trials of 10 s was about 9,000 queries/s for the first row, 8,000 for the fourth and 9,000 for
the fifth. Four kills in the fifth configuration cost 0.109%, 0.051%, 0.011% and 0.019%. Between the rows, two
VMs with high steal were replaced, and the generators were chosen again. My first analysis opened each window
0.9 s after its fault, because the request log starts after the warmup; these figures are corrected.

- **Detection is not the cost.** On quiet hosts, the first second after a pause had 1 to 5 misses of 5,600.
- **With two replicas, the cost is the remaining one.** On quiet hosts, most misses came in bursts of 30 to 60
  within one second, equally on all generators, so probably from one node that could not be hedged. A node with 30%
  steal cannot carry a whole shard, and that cost up to 7.5%.
- **With three, a node with 30% steal and a paused one together cost under 0.1%** in five of six trials. In the
  sixth, 111 of the 131 misses were those of one generator.
- **A generator's own VM can ruin a series.** In the fifth row, one had up to 40% steal and missed over a quarter of
  its queries, with or without a pause. Two of the three misses in the last row are on one other generator alone.

A second cluster, at ba9706c, was noisier. With two replicas it missed 0.6% or more at every rate from 4,000 to
9,000 queries/s, partly on one slow generator. With three and four quieter generators it held 8,000. At 5,600, three kills cost 0.013%,
0.063% and 0.023%, and ten pauses 0, 0.047, 0.68, 2.0, 0.16, 0.41, 0.048, 0.055, 0.013 and 0.039%. Steal does not
explain the four misses, since it stayed under 9%. In two of them one generator had nearly all the misses, and in the
other two the same generator had nearly none. That suggests the network path between particular hosts, and was not
investigated.

| Option | Outcome |
| --- | --- |
| The list cache, which absorbs the most popular query | No clear gain: second row |
| Busy loops at `SCHED_IDLE` on every core, so that no virtual CPU halts | Steal on the worst VM fell to a third or less, but misses rose from 0.02% to 5% in three alternations. The loops were in another scheduler autogroup than the node, which probably gave them a full share |
| Three replicas | Removes the effect of one slow node, for half more drive space and loading time. The manual recommends it for shared hosts; the default stays 2 |
| Answer from other shards, which overlap the home | Not built. It needs two more round trips, which a hedge at 7 ms barely has, and rarely read groups are in one shard only |
