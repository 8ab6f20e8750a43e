# An audit loaded every uncompacted write into the leader and each task

**Found by** a review, and reproduced by an independent test at the limits (models).

**How it showed.** With 30 million deleted ids, a worker of one thread took 4,167 MiB and the leader 2,122.

**Cause.** All changes travelled in one message, which the leader and every task indexed by id. The comparison of two versions
before a publication also kept every written id.

**Fix.** The changes are objects of 2 MiB. A task keeps those of its own rows, merged between the revisions of two answers, and the
leader those of the exact neighbors. The comparison counts a hash sample above a million ids, and widens its interval by the error.

The same case now takes 34 MiB on the worker, and adds 15 to the leader.

**Cost.** With over 2 MiB of changes, each search task reads its rows twice. A task whose history still exceeds 1 GiB fails that audit.

**Tests.** `RowHistoryTest`, `WrittenIdCounterTest`.
