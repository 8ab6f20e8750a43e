# Updating an attribute without the vector

A list entry has the codes of its row's attributes. The value lists and the histograms in RAM tell a filter which lists to skip.
An update names only an id, and nothing maps an id to its lists. A row that newly matches is therefore in a list that the filter
would skip, perhaps under a value that the dictionary lacks.

Only the last option was built. The others were compared on paper.

| Option | Outcome |
| --- | --- |
| Fetch the row, and treat the update as an upsert | Needs an index of all ids. Building it at the first update stalls the log for longer than the 10 s that a node may lag, from some tens of millions of rows. An update would take 500 instead of 45 bytes |
| Keep the value lists while few updates match | The mean recall would hold, but the updated rows would never be found |
| Map each updated id to its value list, and also read those | Probably the best: about 1.4 times the lists at 1% updated rows, and 7 times at 20%. It needs the same index, as a product of the build |
| **Keep the new values by id, and look up each scanned entry** | Visible at once at any index size. A selective filter on that attribute loses its value lists |

A condition is compiled to ranges of keys as well as of codes, so it also judges values that the build has not seen. Each attribute
has a histogram of its updated values in 1,024 buckets. While no bucket of a condition has one, updates can only remove matches, and the
query keeps its value lists. Otherwise it assumes that every list has the same share of matches, and reads them by distance. Adding
that share to the lists' own histograms would be cheaper, but would read the nearest lists last when a value was formerly far from the query.

These are from `benchmarks.check_writes` on 800,000 rows of `tower`, with random new prices and k = 2,000:

| Filter | Updated rows | Recall | Among the updated | Lists |
| --- | --- | --- | --- | --- |
| 50% of the prices | None | 0.917 | | 379 |
| | 5% | 0.916 | 0.917 | 377 |
| 1% of the prices | None | 0.961 | | 141 |
| | 5% | 0.991 | 0.992 | 16,162 |

I had expected 35 times the lists for the selective filter, and it takes 115 times. It exceeds the target because calibration has not
measured that share without value lists, so the query checks itself.

With 20% of the rows updated, the lookups took 44% of the CPU time of the 50% filter. Probing in passes without branches, and comparing
integer keys as words, lowered that to 35%. A profile then pointed at the loads from the presence bitmap, but giving them a loop of their own
changed nothing beyond the noise of a busy machine: the share was 37%. Looking up only the entries near the k-th distance would make the scan's
statistics depend on the order in which its lists arrive.
