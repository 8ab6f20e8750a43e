# `deny` reads a column beside a pandas index that starts at 0

**Found by** an independent tester of the clients (a model).

**How it showed.** With the ids 0, 1 and 2 in the index, `deny` exited with 0 and denied the values of `price`.

**Cause.** `ReadParquetIds` took such an index for row numbers, and accepted the only column under any name.

**Fix.** As in CSV, the index is ignored only if the column is named like an id. Otherwise `--id-column` must choose.

**Cost.** A frame with a default index and one column such as `video` now needs `--id-column`.

With the ids 0, 1, 2 in the index and a column `seller_id`, the file has the bytes of an ordinary list of
seller ids. Such a file [now needs an option](delete-reads-wrong-pandas-ids.md) too.

**Tests.** `IdListTest.IgnoresAPandasRangeFromZeroOnlyBesideTheIdColumn`.
