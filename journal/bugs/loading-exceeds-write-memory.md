# A late compaction or a shard move doubled the write RAM

**Found by** an independent test at the limits (a model).

**How it showed.** When workers returned, a node went from 356 to 705 MiB with a budget of 400. A drain took the other nodes from 350
to 852 MiB with a budget of 600, although the final 503 fitted.

**Cause.** A loading version was compared with the whole budget instead of the free part, and nothing kept room for it. A change of
a node's shards replayed the whole delta beside the old one, without any limit.

**Fix.** A node [reserves](../write-admission.md) the writes after the base revision of each running compaction, and what a loading
version or shard will need. One that still does not fit stops, until RAM is free. A shard move replays only that shard's rows,
which the live delta then adopts. The two cases now peak at 356 and 512 MiB.

**Cost.** The writes during a compaction count twice, so without workers they are refused earlier: at 61% of the budget in
real use if the compaction started at a third. A publication that does not fit within 15 s fails, and such a shard move waits.

**Tests.** `ShardMoveTest`, `DeltaLoaderTest`, and the late compaction and the shard move in `test_write_backpressure.py`.
