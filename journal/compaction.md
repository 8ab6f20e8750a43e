# When to compact, and what the log keeps

## Problem

Nodes hold the writes after a version's base revision in RAM, for every loaded version. Something must advance those
base revisions, or the RAM and the log grow without limit. The existing rebuild after drift looked like the answer,
and reading its rules showed four ways in which it is not:

- It replaces only the served version. The standby keeps its base revision, so its writes alone fill the budget.
- A hold stops it, so a rollback would end in refused writes.
- It waits for every earlier build, and its version number then makes that build obsolete. A daily build takes hours.
- The guard against partial exports refuses it once deletes have removed 5% of the rows.

## The standby version

These options were compared by their consequences. Only the last was built.

| Option | Consequence |
| --- | --- |
| Unload the standby when it uses too much RAM | No rollback after the first compaction, minutes after a publication |
| Let the compacted version become the standby | A rollback leads to the same bad build |
| Compact every loaded version, and put the result in that version's role | Twice the worker time. Chosen |

A compaction then changes no role and no row, so it needs none of the rules for holds, order or shrinking. It has one
rule of its own: it waits for a pending publication, and a later one supersedes it.

The first design forgot that users name versions. A job that runs `load V` and later `publish V` would have loaded the
uncompacted V again, or been refused. Those commands now follow V's compactions. A query cannot, since its answer must
name the requested version, so changed rows alone do not compact a canary.

## Triggers

With a write rate r and a compaction that takes T, the old version holds its writes at the start plus rT, and the new
one rT. When compactions run back to back, the former are rT too. The peak is then 3rT, so starting at a third of the
budget sustains the highest rate. The first guess of one half allows only rT of a quarter of the budget.

The first guess for the share of changed rows was 20%. At that share the compaction trained new lists, and so cost
a whole build. The default is therefore 10%:

| Replaced rows of 100,000 `tower` rows, k = 100 | Worker CPU | Trained new lists |
| --- | --- | --- |
| The build | 40 s and 46 s | |
| 5% | 8 s | No |
| 11% more | 9 s | No |
| 20% | 40 s | Yes |

These are single runs of `bench --upserts` against one node and two workers on shared cores. They refused none of
7,982 queries. In the run with 5%, the writes' RAM fell from 6.6 MB to 1.0 MB, and the log from 12 MB to 2 MB.
The minimum of 10,000 rows keeps a small index from being compacted every few calls.

Compacting every version whose writes are older than the retention period was rejected: one delete would rewrite 200
billion rows every two days. That trigger needs 10,000 calls.

## Trimming

| Option | Consequence |
| --- | --- |
| Keep the log from the oldest retained version | Unbounded: a stored version never expires if no further build runs |
| Keep only what loaded versions need | An export that began ten hours ago cannot be built, nor yesterday's version published |
| Also keep two days for exports, and seven days for a stored version | Chosen |

The trimmed revision is in the index record, and durable before any segment is deleted. Loading a version checks it in
the same compare-and-swap, so a race or a wrong clock can cause a refusal, but no lost write. The times are in the
record too, because a leader that kept them in memory would trim nothing unless its term lasted two days.

A build from files merges the log up to its start instead of leaving that to the nodes. Ten hours of 10,000 upserts/s
are 360 million rows, which no RAM budget holds.

## The audit

Sampled answers have different revisions. Scoring all against the newest rows counts every later write as a miss, which
looks like drift. One exact search for each revision would multiply the cost. Each changed row instead becomes a few
states with a range of revisions, and one pass scores each answer against the states that were live at its own.

## Where upserted rows go

This section describes release 0.5.0. [compaction-copies.md](compaction-copies.md) has the present design, which keeps this set cover only for new topics.

At 10,000 upserts/s, 10M rows need a compaction every 100 s. That takes about 550 CPU seconds, but new training takes over 5,000,
during which 12 workers fall behind by 4M rows. Sustained writes must therefore never need new training. Copies chosen by geometry
did: on 1M `tower` rows, replacing 10% raised the lists from 190 to 208, and the next 10% caused new training.

A compaction now routes the logged queries, finds those that need each upserted row, and covers them greedily with the lists that
they read. These single runs replace 20% of 500,000 `tower` rows. The trained lists have a recall of 0.909, and the list counts are not scaled.

| Option | Recall | Upserted rows |
| --- | --- | --- |
| Exact set cover, 32 queries for each row, prices from the square root of a list's reads | 0.886 | 0.893 |
| Without evictions | 0.883 | 0.768 |
| And four times the queries | 0.886 | 0.786 |
| Or prices proportional to the reads | 0.885 | 0.777 |
| A copy meets only 75% of a query's demand, and proportional prices rise with each copy (changed together) | 0.905 | 0.885 |
| Evictions from twice the price instead of four times, and only the best 384 lists | 0.906 | 0.896 |
| The same with 60% | 0.904 | 0.885 |
| **88%, and 64 queries for each row** | 0.907 | 0.915 |
| 85%, and 96 queries | 0.909 | 0.919 |

With fixed prices, 235,000 entries stayed free while popular lists overflowed. Rising prices leave 91,000.

**Primaries change the list counts.** The probe model uses the lists' primary counts. With each primary in the nearest list, three rounds
took 150, 173 and 238 lists, and caused new training. Prices now keep each list near its former share.

| Rows replaced | 0 | 20% | 40% | 60% | 80% | 100% | 120% | 140% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Lists for unseen queries | 160 | 165 | 170 | 176 | 183 | 192 | 194 | 195 |
| Recall | 0.909 | 0.910 | 0.911 | 0.912 | 0.913 | 0.913 | 0.914 | 0.914 |
| Among all upserted rows | | 0.921 | 0.917 | 0.915 | 0.914 | 0.913 | 0.914 | 0.914 |

No round trained again. Each took 115 to 138 µs for each vector, against 427 for the build, and half of that chose the copies.
These runs precede the balanced space for inner products. Geometry still chooses the copies where the log has under 10 queries
for each row, as at a small k or above about 50M rows.

## New topics

A uniform sample of the upserted rows can miss a small topic, and the check compared its recall only with that of other rows. A row now
counts as part of a new topic if its 16 nearest neighbors in equal samples are all upserted. Such rows become queries whose results get
copies at any price. Others are held out, and must reach the target among the upserted rows. The gain has not been measured;
`compaction_benchmark --topic_rows` creates such a topic.

## Written rows of another distribution

The check above needs 3,600 upserted neighbors, covers one k, and does not run after new training. With 300 rows of unit variance
added to 10,000 whose last 16 dimensions have a deviation of 0.02, all rows had a recall of 0.94 to 0.96 at k = 50 while the written ones did not.

| Recall among the written rows | `ip` | `l2` | `l2`, `--retrain` |
| --- | --- | --- | --- |
| Before | 0.88 | 0.73 | 0.41 |
| The gate raises the list counts | 0.94 | Still failing after 22 rounds | |
| It also adds bits if the missed rows were in the lists that it read | 0.94 | 0.99 | 1.00 |

I had expected routing to be the only cause. Under `l2` the codes misranked these rows, and the version ended with raw vectors
and about 160 lists for each query. A version stores a sample of its written ids, so later rebuilds keep checking them.
The gate acts only if they are missed significantly more often than other rows; otherwise a few written neighbors would raise
every count by chance.

The gate scores filtered queries among all rows, but not among the written ones alone. That needs no further check: a filter's budget follows the unfiltered count.
After 600 upserts into 30,000 `tower` rows and a compaction without training, 1,500 queries had these recalls at k = 100, among all rows / the written ones:

| Upserted rows | No filter | 30% of all rows | Mostly the upserted rows |
| --- | --- | --- | --- |
| One tight topic | 0.920 / 0.783 | 0.954 / 0.865 | 0.992 / 0.991 |
| Randomly rotated | 0.920 / 0.886 | 0.953 / 0.915 | 0.987 / 0.987 |

Under each of six filters, both recalls were higher than without one. Without a filter the written rows were 0.4% and 1% of the neighbors. The gate did not
detect their shortfall, which is left to the audit.

## With jointly trained lists

Twelve compactions each replaced 10% of 400,000 `tower` rows, in one run. None trained again, and each took 89 to 135 µs for each vector, against 562
for the build. The goal of a tenth of a build is missed at this size, where the gate alone takes 25 to 50 µs.

| Rows replaced | 0 | 10% | 30% | 60% | 80% | 100% | 120% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Lists for unseen queries | 113 | 127 | 126 | 129 | 135 | 143 | 144 |
| Among all upserted rows | | 0.905 | 0.904 | 0.901 | 0.904 | 0.907 | 0.907 |
| Among the latest ones | | 0.905 | 0.911 | 0.912 | 0.920 | 0.928 | 0.929 |

The latest rows end up better served than earlier ones, which suggests that they evict too many copies. That is untested.

The set cover took 24% of a compaction, in a loop that aliasing kept scalar and in cache misses. Fixing both took the `assign` stage from
45-56 µs to about 23, in runs under different loads.

**A short log.** With geometry, 5% of new rows in an `ip` index of 20,000 caused new training, probably because a cold row gets the copies of
the hot lists in its direction. Rows now stand in for missing queries, and a query may need up to three times its k. That index then
keeps its lists. With only 1,000 queries for 400,000 `tower` rows, at four times their k, the run was stopped after three times the CPU time
of a compaction, while geometry needed 123 lists at a recall of 0.907. Geometry therefore remains beyond a ratio of 3.

## The guards of an export

The row count and the embedding space were compared between versions at different revisions. The older one now gets the writes between
them. A lookup of every written id would give its exact count, but the row sample gives an interval from one pass over the log, and the guard
refuses only beyond that interval. The first version failed where the log was trimmed, or where a restore had raised the revision without a log.

## The rules in detail

These are the rules of release 0.5.0.

A replayed upsert sets only what it contained, so the export can add an attribute or the vectors of another model.

| Command | Base revision of the new version |
| --- | --- |
| `build` | The last revision when it starts |
| `rebuild` | The same. It compacts the served version; `--retrain` or `--queries` also trains the lists again |
| `recalibrate`, `reshard` | That of the served version |

An index whose rows are all deleted gets a version
without rows, which accepts upserts. A build from files fails if the writes delete all of its rows.

| 400,000 `tower` rows, k = 2,000 | CPU µs per vector | Lists per query | Recall | Upserted rows alone |
| --- | --- | --- | --- | --- |
| Build | 562 | 113 | 0.908 | |
| Compaction of 10% replaced rows | 106 | 127 | 0.917 | 0.905 |
| The tenth, when every row is replaced | 101 | 143 | 0.907 | 0.907 |

These are from one run of `compaction_benchmark` on three shared cores. Upserted rows get their copies in the lists that the build's logged
queries read, and other rows stand in for a short log. Above about 80 million rows, or fewer at a small k, geometry chooses the copies.

The gate of every later `rebuild` and `recalibrate` also scores the rows that were upserted since the last export, on a sample of
262,144 ids. If those alone miss the target, it raises the list counts, or trains with more bits if their codes are the cause. Rows
unlike all others can therefore multiply the cost of every query, until the next build from an export.

`publish`, `load` and `unload` of a compacted build act on its latest compaction. A query that names the old number is
refused, so changed rows alone do not compact a canary.

Any other publication goes first, and `recalibrate`, `reshard` and `rebuild` cancel a compaction of their version. A
compaction needs the drive space of one more version. A failed one is repeated after a delay that doubles, up to ten
minutes or its own duration.

`publish` and `load` also refuse a stored version whose missing writes exceed the nodes' RAM budget.
