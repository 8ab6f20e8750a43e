# Searches failed for 3 s when the leader stopped responding during writes

**Found by** an independent test that checked clients' records against the promises (a model).

**How it showed.** Six nodes took updates, and the leader was paused. In 2 of 5 pauses, most filtered searches failed for 3 s.

**Cause.** The leader had sent a segment to only some nodes. Those pinned its revision, and the others waited for it without reading the store,
which they did only once their last poll was 3 s old.

**Fix.** A query or shard request that waits for a revision tells the follower, which reads the store's head if the revision has not arrived after 20 ms.
The requested number is only a hint, and never becomes the head.

**Cost.** One listing of the store for each such delay. A client that asks for a revision that does not exist causes four a second on its node.

**Test.** `LogServiceTest.AFollowerReadsARequestedRevisionThatTheLeaderHasNotSent`.
