# One `get` combined two denylists

**Found by** an independent test of the clients.

**How it showed.** While two ids were denied and allowed together, 26 of 44 answers for 10,000 ids had exactly one of them.

**Cause.** The client joins responses of about 2 MiB. It pinned their version and revision, but not the denylist.

**Fix.** It starts again if a response has another `denylist_revision`, as it does if the version is replaced.

**Cost.** A `get` of several responses fails at its deadline if the denylist changes during every attempt.

**Tests.** `GetMessagesTest`.
