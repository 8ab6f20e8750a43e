# A search right after a large write of its client was refused

**Found by** the author of the written rows, who documented it as a limit.

**How it showed.** After each of 20 upserts of 10,000 rows, the same client's search with a timeout of 50 ms failed with `UNAVAILABLE`.

**Cause.** The write returned when it was committed, and the client then required its revision. A node waits for a revision for a
quarter of the timeout, but takes 70 ms or more to apply such a call.

**Fix.** If the client has searched the index, a write of 256 rows or more returns only when every responding node has applied it,
or after 0.5 s. It asks with a `get` without ids, and a failure of that call does not fail the write. None of the 20 searches fails now.

**Not chosen.** The leader could delay the acknowledgement, which would also cover HTTP callers. Bulk loads, which never search, would
then lose the overlap of one call's commit with the application of the previous one.

**Cost.** On three loaded cores with two nodes, the median of those upserts rose from 49 to 237 ms. The first such write after a node has
paused waits for 2 s.

**Tests.** `LargeWriteOfASearchingClientWaitsUntilTheNodeHasAppliedIt`.
