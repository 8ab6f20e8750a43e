# Admission of writes

In 0.5.0 each node decided alone whether it was behind or full, from what it had applied. Tests at the limits showed that this
[ended under overload](bugs/backpressure-ends-under-overload.md), and that loading had no budget.
[The write log](../docs/internals/write-log.md#admission) describes the present rules. The options that lost were compared by
reasoning, not built.

## Who counts

| Option | Why not |
| --- | --- |
| Repair the node's estimate | A node cannot count what it has not received. The leader can commit 256 MiB while one response is under way |
| The leader refuses by its own estimate of the RAM | The real size depends on hash tables and on repeated ids. A wrong refusal would not make a compaction due, since that follows the measured RAM |
| **The leader delays by its estimate, and the node refuses by its measurement** | One call can exceed the limit |

Reports have their own call. Inside the poll, a node could only renew one by cancelling a response of up to 80 MiB.

## A node that is behind

Ignoring it let a node that had been paused stay stale for the whole bulk load. Stopping all writes until it has caught up would stop them
for every restart, and for good if it cannot read the store. So writes are paced by time, at a quarter of that node's measured speed.

These are single runs of two nodes on three busy cores, with calls of 10,000 rows.

| Case | 0.5.0, on more cores | Now |
| --- | --- | --- |
| 1,536 dimensions, a budget of 1,000 MiB | 2,206 MiB, and all nodes stale | 952 MiB, and 0 of 994 queries refused |
| Each node paused for 11 s in turn | Every query failed 25 s after the last write | No query failed. 55,000 rows/s at first, and 29,000 over the 15 s after a pause |
| 24 indexes | Up to 20 stale, and a write to an idle one visible after 3 to 6 s | None stale, and 1.4 s |

## Room for a compaction

A compaction's result must hold the writes that arrived while it ran, beside the version that it replaces.

| Option | Result |
| --- | --- |
| Only refuse a load that does not fit | A compaction that is slightly too slow is discarded, possibly twice, while writes are refused |
| Refuse writes at half of the budget | Wastes that half whenever no compaction runs |
| **Reserve the writes after the base revision of each running compaction** | The result fits. With the trigger at a third, writes are refused at 61% in real use |

The first remains as the last guard. A reservation scales the node's measured RAM by the estimated cost of those writes.

## Shard moves

Reserving a whole second delta would block every drain above half of the budget. Instead a second subscription replays only the new
shard's row index, which is a function of the log alone. It never passes the live delta, which adopts the index at an equal revision.

## Written rows in the admission of queries

The time of a serving thread in the search of written rows was added to its time per byte of lists, so that the admission of queries
would expect it. That gained nothing and was not kept. One thread served 200,000 rows of which 60% were replaced, with a timeout of 25 ms
and 1.5 times its capacity offered. Three alternating runs gave a goodput of 251, 248 and 253 queries/s without it, and 182, 230 and 227 with it.

## A shard whose nodes are silent

A silent node limits nothing, and the nodes that hold other shards normally bound its upserts, since those are spread evenly. With one
shard, the others see only ids. So once the catalog shows all nodes of a shard as down, a node without any shard reserves one. Reserving
every such shard would refuse writes whenever many nodes restart. The seconds until the catalog shows it are not covered.
