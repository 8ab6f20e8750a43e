# Updating an attribute without the vector

A list entry has the codes of its row's attributes. The value lists and the histograms in RAM tell a filter which lists to skip.
An update names only an id, and nothing maps an id to its lists. A row that newly matches is therefore in a list that the filter
would skip, perhaps under a value that the dictionary lacks.

Of the first options, only the last was built, and the others were compared on paper. [Lookups](#looking-up-the-newly-matching-rows) now complement it.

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

## Looking up the newly matching rows

One update was enough for the cost in the last row of that table, and it starts no compaction. The id index then made these possible:

| Option | Outcome |
| --- | --- |
| Turn every update into a written row | On paper: a read of 8 KiB and about 500 bytes of RAM for each update on each replica, also where no filter is selective. The log would wait for drives and peers |
| Look up each updated row's list, and also read the near ones | On paper: a list for each candidate in every query. Only about 1 candidate in 10 is a result, so 5% updated rows would add 1,000 lists |
| Look up the matching rows in every query | On paper: 500 pages for a filter of 1% and 5% updated rows of a million, three times its lists, and growing with the index |
| **The same, and keep the rows in RAM** | The lists of the filter without updates. Each row is read once by each node whose queries need it |

Each of the 1,024 buckets now also lists its updates, and drops the superseded ones when they are half. A scan returns an entry only if
its code matches as well as its update, and the coordinator adds exactly the other matching rows. So the two never overlap, and other
nodes need no new field: they are told that no update matches. The choice depends only on the bucket counts at the revision, and
the cache holds rows of the build, so answers stay deterministic.

My first limit assumed that a filter for 10% saves one query's lists by its value lists. With 26% of the rows updated it gave them
up and read 1,996 lists instead of 277, so the saving is six.

Some builds leave the id index in the store. I allowed lookups there too, at a higher price, but one update then failed every selective filter that
it met during an outage of the store. A scan as the fallback would give other ids for the same revision. Such versions now always scan.

[The last section](#the-rules-in-detail) has the figures. The roofline of a warm query is its lists plus one distance for each
matching update. With 26% of the rows updated, a filter for 10% also finds too few matches in its lists and reads twice as many.
Written rows once hid such a shortfall, at a recall of 0.70, so those lists are now judged by their own results. The distances are linear in the updates, which is why the limit exists; cells like those of written rows would remove it.

## The rules in detail

These are the rules of release 0.5.0.

An updated row stays in the value lists of its old value until the next compaction. A selective filter therefore
looks up the rows that match only by an update, like `get`, and computes their exact distances. A node reads each such row once, and
then keeps it in `node.write_memory_mb`, with 4 bytes for each dimension. A query that times out while it reads many of them
leaves that to the background, so a retry succeeds.

A filter reads the other lists instead, like one without value lists, if that is cheaper: above about 80,000 matching updates for
10% of the rows, and 350,000 for 2% or less at 64 dimensions.
It always does if the id index is only in the object store, since a search must not depend on that.

`benchmarks.check_filter_updates` gave random rows of `text` random prices. The bytes include the lookups, and the recall was at least 0.93.

| Bytes relative to no filter | No updates, or one | 5% updated | During 50,000 updates/s | Afterwards, with 26% updated |
| --- | --- | --- | --- | --- |
| `price` range for 1% | 2.1 | 2.0 | 2.0 | 2.3 |
| `price` range for 10% | 2.3 | 2.0 | | 5.0 |
