# The latency floor of the test cluster

**Problem.** The first run on 40 VMs had a goodput of 0, and it was unclear how much of that was the
protocol and how much the machines. Before the protocol was redesigned, a throwaway program measured
what any protocol can reach there.

## Method

One epoll thread per two-core VM, pinned, with persistent TCP connections. A request has 300 bytes,
costs 1.3 ms of busy CPU in all and returns 20 KB. A peer call has 1 KB and returns 4 KB. Four clients
send Poisson load to random nodes, without retries or hedges. Each row is one run of 5 s. An echo took
2.4 ms at the median, 6.5 ms at p99 and 13 ms at p99.9.

| Pattern, at 15,600 requests/s | Mean ms | p99 ms | Over 20 ms | Tunnel CPU ms | Packets |
| --- | --- | --- | --- | --- | --- |
| One node, two runs | 5.0, 5.0 | 16, 15 | 0.58%, 0.38% | 0.20 | 2.5 |
| 30% call 1 peer | 6.4 | 19 | 0.8% | 0.26 | 4.4 |
| 30% call 2 peers | 7.8 | 40 | 3.5% | 0.31 | 6.1 |
| 30% call 4 peers | 8.5 | 33 | 5.0% | 0.41 | 9.4 |
| 30% call 1 peer twice | 8.1 | 29 | 4.1% | 0.33 | 6.0 |
| 30% call 2 peers twice | 9.4 | 40 | 8.5% | 0.42 | 9.2 |
| All call 1 peer | 9.0 | 30 | 3.7% | 0.43 | 8.4 |
| All call 2 peers | 13.2 | 80 | 13% | 0.55 | 13.4 |
| All call 1 peer twice | 19.3 | 190 | 17% | 0.55 | 13.3 |
| All call 4 peers, or 2 peers twice | Saturated | | 57% | 0.73 | 22 |

The last two columns are per request, summed over the servers. With the kernel's share, a request costs
the VMs 0.6 ms beyond its own work, and each peer call another 0.4 ms.

Only the one-node pattern ever held the service level, at 8,000 requests/s (0.03% over 20 ms). At 12,000
it missed with 0.28%. Two parallel peers missed even at 4,000, with 0.11%.

## The tail is CPU steal

On the first 40 VMs, the one-node pattern had 4% to 9% of its requests over 20 ms. Eight VMs caused
nearly all of them, and `/proc/stat` showed steal of 22% to 94% of their busy time. The other 32 had
0.07%. The table is from the best 40 of 56 VMs. That selection did not last: five minutes later, five
of the 40 had 2% to 5%, and three of the rejected ones had already recovered.

So a query must stay on one node, and the client must be able to avoid a slow one. That led to
[overlapping shards](shard-overlap.md), and to replica choice and hedging in the client.

## What made no difference

| Change | Over 20 ms |
| --- | --- |
| Replies of 8, 12 and 24 KB | 0.65%, 0.27%, 0.21%. The MTU is 60,000 bytes |
| `TCP_QUICKACK` off after each read | 0.57%, with the same number of packets |
| Reno instead of BBR on the sockets | 0.35% |
| 11 two-core clients instead of 4 eight-core ones | 0.47% |

An unpinned thread was worse in all three pairs of runs (1.5% against 0.58% here), which is within the
noise of any one of them. A client VM's tunnel is single-threaded: two clients raised the mean to 10 ms,
and one could not send the rate.

The service's profile on these VMs is flat and looked bound by TLB misses and `malloc`. Rotating three
settings over thirds of the 40 nodes, in three runs, gave 26.6 µs of CPU per read with glibc's defaults,
26.7 with `glibc.malloc.hugetlb=1` and 26.5 with mimalloc preloaded.

## The disk

With overlapping shards, 10 and 40 nodes both saturated at about 30,000 reads/s per VM while the serving
threads were 60% busy. The floor program had no disk reads, so it could not show this; that was its
blind spot. Random direct reads of one file, on an idle VM:

| Reads | Reads/s | Time of a batch |
| --- | --- | --- |
| 8 KB, one at a time | 9,800 | 0.08 ms |
| 4 or 8 KB, 128 in flight | 56,000 | |
| 12 KB, 256 in flight | 46,000 | |
| 32 KB, 128 in flight | 27,000 | |
| One batch of 128 × 12 KB | | 3.6 ms |

The device handles one read at a time, in about 20 µs. A query of 400 lists, which is one in 30, takes
5 ms longer than one of under 100. Moving the same drive files to tmpfs, with the reference limits
still applied, isolates this. Runs of 10 s, a few minutes apart:

| Offered/s | Late or refused: disk | Memory | Mean ms: disk | Memory | CPU ms: disk | Memory |
| --- | --- | --- | --- | --- | --- | --- |
| 8,000 | 1.4% | 0.11% | 7.1 | 5.4 | 1.97 | 1.58 |
| 12,000 | 6.3% | 0.37% | 8.6 | 6.1 | 1.95 | 1.51 |
| 15,600 | 14% | 0.88% | 10.1 | 6.7 | 1.91 | 1.43 |

## What remains

- **The load generators stall too**, and no hedge helps against that. In one run of 60 s at 10,000
  queries/s, the eight generators saw 0.08% to 0.55% misses from the same cluster. The worst two were those
  that sent latest (5 to 7 ms at p99.9). All of it counts in the reported figures.
- **Most misses were never hedged**: 62% to 84% on disk. With 2 replicas and one node down, two shards have
  no second replica, and more have none that is fast enough while a VM is slow.
- **A third replica did not help on disk**: 0.42% missed at 4,000 queries/s against 0.43%, in runs half an hour
  apart. So the missing second choice is not the main cause, or the hosts were busier then.
- **The hosts matter more than the rate.** On disk, 1,000 queries/s missed 0.20% in one run and 0.65% in
  another. The 10-node runs in memory were repeated on other generator VMs, since the first pair sent 7 to
  11 ms late at p99.9; they had missed 0.30% at 2,200 queries/s, 0.44% at 3,000 and 2.5% at 3,800.
- **Not kept: replacing slow VMs again.** Two probes a minute apart named mostly different VMs.

| Step, 100M vectors on disk at 12,000 queries/s | On one node | Nodes per query | Late or refused |
| --- | --- | --- | --- |
| Shards overlap by partitions; three of six generators on busy hosts | 47% | 1.74 | 47% |
| Shards overlap by groups, homes spread, groups scaled by difficulty | 90% | 1.13 | 6.3% |
