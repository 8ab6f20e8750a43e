# One `get` combined two denylists

**Found by** an independent test of the clients.

**How it showed.** While two ids were denied and allowed together, 26 of 44 answers for 10,000 ids had exactly one of them.

**Cause.** The client joins responses of about 2 MiB. It pinned their version and revision, but not the denylist.

**Fix.** It starts again if a response has another `denylist_revision`, as it does if the version is replaced.

**Second fix.** A tester of that fix saw a `get` of 15 responses reach its deadline of 30 s, while other ids were denied 20 times a second. A node
selects the denylist when a request arrives, so the client now repeats the call with all its requests at once. It still compares their denylists.
Pinning the denylist was rejected, because nodes would have to keep old ones, and may skip revisions.

**Cost.** The repetition makes a third more requests. A gRPC or HTTP caller has to do the same itself.

**Tests.** `GetMessagesTest`, `test_large_get_ends_although_the_denylist_changes_during_each_transfer`.
