# A file of user embeddings was indexed with the items

**Found by** an independent tester of the clients (a model), as a lead.

**How it showed.** Files with the columns `embedding` and `user_embedding` were built into one index.

**Cause.** Each file selects its own embedding column.

**Fix.** `pin` refuses the input if only some of those columns are named after users or queries. Other differences are accepted,
since a column may have been renamed between parts. A query log is exempt.

**Cost.** None.

**Test.** `test_user_embeddings_are_not_indexed_with_the_items`.
