# Gaps in the corrections of drives, query files and `bench`

**Found by** an independent tester of those corrections (a model).

| How it showed | Cause | State and test |
| --- | --- | --- |
| `search` omitted `a.json` beside an empty `b.jsonl` | Without a dimension, no skipped file was checked | Fixed; `test_search_skips_no_queries_beside_an_empty_file` |
| It omits one whose first row is null or has another dimension | Only that row is read | [Fixed](skipped-json-first-row.md) |
| A build omits a directory with only `.data_0.parquet.Ab3xYz` or `.~tmp~` | Temporary files count only in partitions or with a part's name and extension | [Fixed](temporary-parts-omitted.md) |
| Adding a 4 MB drive to drives of 64, 64, 4 and 4 MB cut the capacity from 143 to 21 MB, and the node stayed `loading` | Each drive is limited to the median size | Fixed in 8ea50486: added drives no longer lower the limit. It stays, because without it one large drive failed 46% of the queries |
| With `--filter`, k = 100 and 10 denied neighbors in the file, `bench` reports 1.000 for an exact 0.796 | A short row is taken to hold all matching rows | [Fixed](bench-filtered-ground-truth.md) |
