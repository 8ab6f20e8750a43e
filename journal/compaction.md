# Merging writes into lists

## Problem

Nodes hold writes in RAM until a version contains them. A build of 1M `tower` rows took 529 CPU µs per vector: 280 to train the
lists, 197 to calibrate, and 33 to encode and verify. The goal for a compaction is a tenth of that.

## Joining the rows with the log

These were compared by arithmetic. Only the last was built.

| Option | Outcome |
| --- | --- |
| Every scan task loads the log | Memory grows with the log, and an export can be ten hours behind it |
| Join only the ids, and send edits back to the rows | No second copy of the vectors, but every reader of rows would have to apply edits |
| **Send rows and writes to buckets by a hash of the id** | 2.5 µs per vector, bounded tasks, and one more copy in the store during the build. The later stages read ordinary stored rows, and the same buckets join the old list entries |

Training needs rows. When all are deleted, the version keeps its routing data with empty lists. Failing instead would keep the
deletes in RAM, where they can block the upserts that would end the failure.

## Reusing the lists

All figures are single runs of `compaction_benchmark` with three threads on a busy machine, where CPU time varied by about 15%.
They have 1M `tower` rows, k from 1,000 to 3,000, and 500 unseen queries at k = 2,000. The trained version reads 189.6 lists for a
recall of 0.912, with 8 entries for each row.

Lists are full, so a copy of an upserted row evicts a trained one. This table replaces 10% of the rows and keeps the list counts.

| Entries of an upsert | Candidate lists | Diversity | A full list drops | Recall | Upserted rows |
| --- | --- | --- | --- | --- | --- |
| 1.5 times the trained copies | 64 | 0.6 | Random copies, and an upsert's last ones | 0.901 | 0.890 |
| | | | The same, more often those of rows with many | 0.904 | 0.889 |
| | | | The farthest copies | 0.903 | 0.883 |
| | | | Only trained copies, of rows with many | 0.903 | 0.901 |
| | 128 | | | 0.903 | 0.912 |
| 1.15 times | 128 | 0.6; 1.0 | | 0.904 | 0.881; 0.886 |
| | 256 | 0.4; 0.6; 1.0 | | 0.904 | 0.881; 0.887; 0.886 |

Two guesses were wrong. Distance is no better than chance as a measure of a trained copy's value. And more copies for upserts cost
the total almost nothing, since what they gain offsets what they evict. The code uses 1.7 times, 128 candidates and a diversity of 0.8.

| Change | Gain by itself |
| --- | --- |
| Only the gate, on the version's stored queries, instead of calibration | 197 µs become 10 to 14 |
| One factor for the list counts from 300 queries, instead of a repeated gate | 1.4 µs instead of 13 |
| Precise lists are divided by their old centroids instead of being clustered | `pack` takes 12 µs instead of 28. Their mean squared radius in one partition is 6.28, against 6.30 |
| Each compaction scales from the calibrated counts | Not measured alone. With the step from 1.5 to 1.7, six compactions of 2% end at 208 lists instead of 222 |

The stored queries cannot show a topic that is newer than they are. So 100 upserted rows also serve as queries, beside 100 old
ones, for about 2 µs. A topic with only a few percent of the upserts can still escape that check, and is left to the audit.

## Result

| Writes since training | CPU µs per vector | Lists | Recall | Upserted rows |
| --- | --- | --- | --- | --- |
| 2% replaced | 54 | 191.1 | 0.911 | 0.916 |
| Six times 2% | 47 to 60 each | 207.7 | 0.912 | 0.908 |
| 10% replaced | 63 | 207.0 | 0.912 | 0.926 |
| Twice 10% | 52 | 225.0 | 0.913 | 0.909 |
| Three times 10%, with 1.5 times the copies: trains again | 615 | 191.7 | 0.913 | 0.913 |
| 10% new ids: trains again | 762 | 197.8 | 0.912 | 0.912 |
| `rec`, 600,000 rows, as built | 789 | 99.5 | 0.913 | |
| The same with 5% replaced | 76 | 103.6 | 0.912 | 0.903 |

A compaction costs 9% to 12% of a build, of which encoding and verifying every list are 40%. Each percent of replaced rows adds
almost a percent of reads, so the lists are trained again after about a quarter of the rows, and earlier in a growing index.
The attempt before that costs about 40 µs in vain.

Two things were not tried. Storing the training queries with their routes and the lists' prices would let upserts choose lists as
trained rows do. Copying the codes of unchanged entries would save most of the encoding.
