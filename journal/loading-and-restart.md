# Loading and restarting at full size

**Problem.** A server of the target holds up to 7 TB of a version. Loading under queries was limited to a
constant 4 MB/s per drive, half of it for the read-back, so a daily version took 81 hours. A restart
downloaded every centroid and verified every list before it served, about 70 minutes. Both are arithmetic
from the code.

## Pacing

| Option | Result |
| --- | --- |
| A higher constant | Wrong for every other drive. With four threads and batches of 384 KiB, 37 hours |
| Feedback from the queries' latency | Not built. The tail on shared hosts follows CPU steal, not loading ([publication.md](publication.md)), so the signal would stop loads at random |
| **A share of each drive's time** | Chosen. Every transfer is timed, and the moving average of the throughput sets both the rate, 5% of it, and the size of a transfer, 0.5 ms |

A query's read therefore meets a background transfer with the same probability, and waits as long, on any
drive. The reference drive gets 6.25 MB/s in transfers of 64 KiB. A drive that moves 512 KiB in 0.11 ms gets
240 MB/s, so twelve load 7 TB in 80 minutes; that is arithmetic, since no such drive was available.

The rate alone was not enough:

- A shard holds single groups of many partitions, and a batch ended with each run of lists, about 48. A batch
  now spans runs.
- A step waited for the slowest of four partitions. Threads now take partitions for a second, and there are as
  many as serving threads.
- The router, 15 GB at full size, was one request. Objects above 256 MiB are read in parallel ranges.
- The layout was saved only at the end or on SIGTERM, so a crash repeated the whole download. It is saved every 30 s.

`node.background_mb_per_s` remains as a limit without a default, because the node cannot see a congested network.

## Restart

Every read by a query verifies the list's checksum, list set and position, so verifying first protects only
availability, not answers. The centroids are different: nothing checks them later.

| Source of the centroids | Result |
| --- | --- |
| The store | 40 GB per node, and several times that with overlap, because a partition's groups are one checksummed range. After a power cut all nodes would download at once |
| Files in the state directory | The boot disk would need 120 GB, and a SATA disk reads 40 GB in 80 s |
| **The drives, behind each partition's lists** | Chosen. Allocation, relocation and the layout file already cover them. The copy names its source's checksum and the mask, so that of an old version is rejected |

Serving at once whatever the drives hold was rejected too: with one replaced drive, every query would fetch a
twelfth of its lists from a peer. So 64 MiB of each shard, and at least one list of each partition, are verified
first, and any damage there selects the full verification.

The first version did not rewrite damaged centroids in a scrub, which the next restart would have paid for with
a full verification. The existing test of damage under load found that.

## Measurements

Reference nodes on VMs, with all threads on one core; one run each.

| Case | Result |
| --- | --- |
| 9.7 GB loaded without queries, from SeaweedFS | 126 s |
| That node killed and started, with the nine others | Both shards served 1.0 s after it listened |
| A node with 5.4 GB of the served version and 1.9 GB of its standby | Served 3.8 s after the start command, and had verified every list after 29 s |

Neither a full-size restart nor the new pacing under queries was measured on VMs.
