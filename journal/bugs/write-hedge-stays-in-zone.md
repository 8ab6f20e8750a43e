# A write with a short timeout fails while one zone is partitioned

**Found by** an independent test (a model), in a recorded history. **Open.**

**How it shows.** Both nodes of one of three zones lose the rest of the cluster, but clients still reach them. With a timeout of 1 or 2 s, 11 of 5,082 writes ended with an unknown outcome, all of them
started in the first 1.5 s. None of 4,277 did with 10 s, and none of 3,406 with one partitioned node. No write was lost.

**Cause,** from the code. A write is hedged after 55% of its timeout, so there is time for one hedge. Its choice ignores zones, and the other partitioned node answers pings too.

**Fix.** None was tried, and no test shows it.
