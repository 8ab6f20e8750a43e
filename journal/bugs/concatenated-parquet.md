# Concatenated Parquet files lost rows

**Found by** an independent tester of the clients (a model).

**How it showed.** An input with two Parquet files of equal layout concatenated into one published 1,050 of 1,200 rows.

**Cause.** The library reads the last footer, whose offsets then address valid pages of the first file.

**Fix.** If bytes before the footer belong to no page, page index or Bloom filter, their count is the offset of the last file.
`ParquetTable` refuses a file that has two adjacent magic numbers there, also as an id list.

**Cost.** One read of up to 2 MiB, only for a file with such bytes.

**Test.** `test_concatenated_parquet_files_are_refused` in `tests/test_input_ambiguity.py`.
