# A large write was sent repeatedly on a slow link

**Found by** independent tests of the interfaces and of external systems.

**How it showed.** An upsert of 20.5 MB over 20 Mbit/s sent 75 MB and failed after 30 s. After an upsert of 31 MB, a leader with
100 Mbit/s for three nodes sent over 330 MB more, and one-row deletes took 3 s.

**Cause.** Two fixed timeouts ignored progress. A client's ping waits behind its request, so the node counted as silent after 30 ms,
and the request went to the next. A poll of the log has 3 s, and gRPC discards a response that is incomplete by then.

**Fix.**

- While the bytes of an incomplete frame arrive, a server sends a pong every 5 ms to clients that ask for it in their hello.
  The kernel's count of acknowledged bytes would need no protocol, but behind a proxy it shows only the first hop.
- A request of over 300 KB is not sent again until its node has been silent for 0.1 s for each MB, or a quarter of the timeout,
  because an upload pauses after a lost packet. Connections for writes now have the keepalive of those for searches.
- A poll names a limit on its response, and the leader sends a larger segment in parts. The limit starts at 1 MiB, doubles up to
  16 MiB while responses take under 250 ms, and shrinks after one that takes over 1 s. A longer timeout would have delayed the
  detection of a paused leader.

**Result.** The first upsert sends 21.5 MB and takes 8.9 s.

**Cost.** A write of 20 MB leaves a paused node after 2 s instead of 30 ms. A node of 0.5.0 reports no progress, so an upload to it
fails if it takes over 4 s.

**Tests.** `test_slow_links.py`, `PollTransferTest`.
