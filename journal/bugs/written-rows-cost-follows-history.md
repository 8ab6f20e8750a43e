# Deleted rows and some filters made a query read every written row

**Found by** an independent test of limits (a model).

**Symptom.** After a million upserts were deleted, a plain query took 52 ms instead of 0.9. Beside a million live ones, a filter for 0.01%
of the rows took 13 ms on a scalar, 100 ms on a list, and 890 ms under `$or` or on an updated attribute.

**Cause.** A deleted row stayed in its cell until that was full. The one-byte tags that spared a filter the records covered only
top-level conditions on scalars that were never updated.

**Fix.** A cell that has lost half of its rows is replaced, and small cells and pages are merged. An inverted index of the attributes
replaces the tags; see [the design](../written-rows.md#filters-and-deleted-rows).

**Cost.** 4 bytes for each attribute value or list element of a written row, and 16 plus the key for each distinct one, instead of 1
for each attribute. A delete or an update of a written row now also ends a shard's earlier state after 5 s, as an upsert does.

**Test.** `RowSearchCostTest`, and the random filters of `CheckRandomFilter`.
