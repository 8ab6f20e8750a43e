# A large denylist could not cross a slow link

**Found by** reading, after the same fault [in writes](large-write-is-sent-repeatedly.md).

**Cause.** `deny` and `allow` had 15 s for up to 77 MiB, and a download of a denylist from a node had 4 s for up to 8 MB. Every retry started again.

**Fix.** Each timeout grows by the message's time at 32 KB/s. Keepalive pings still end a call to a dead process within about 10 s. A download first
tries every node with the short timeout, so that a paused one delays it no longer than before if another has the list.

**Failed attempt.** The longer timeout alone still ended each download after 4.1 s. gRPC sends a ping to estimate the bandwidth, and a node queues
the reply behind the whole response. The second attempt therefore has its own connection without those pings.

**Limit.** During an upload, a ping waits behind the data that is already sent. With 3.2 MB at 190 KB/s through a proxy that buffered it, the call ended with
"ping timeout". A path must therefore buffer less than about 4 s.

**Cost.** A leader that answers pings but not the call is left later, by 31 s for each MB.

**Tests.** `test_clients_upload_a_large_change_of_the_denylist`, `test_controller_downloads_a_lost_denylist_from_a_node`.
