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
