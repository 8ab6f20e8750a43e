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
