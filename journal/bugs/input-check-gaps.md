# The stricter input checks skipped rows, missed cases and refused complete exports

**Found by** an independent tester of the input fixes (a model).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `deny` skipped CSV rows with titles such as `# 1 Best Seller` | Every line that starts with `# ` was a comment | Such a line with all fields and an id is refused as ambiguous | `IdListTest.RefusesALineThatMayBeACommentOrARow` |
| A partition whose only part was rsync's temporary file was left out | Temporary files were found only within a series of numbers | They are refused in any partition, and with a part's name anywhere | `ExportChecksTest.RefusesIncompleteExports` |
| `bbox` was indexed beside `embedding_json` or a nested int8 list | Only a name's end and lists of fractions counted | Both count | `test_unreadable_embedding_column_is_not_replaced_by_another_list` |
| An export with a JSON file `manifest-20270108`, or a copied empty `_temporary`, was refused | The file was taken for a part, and the directory for a new job | Both are ignored | `test_metadata_and_an_empty_staging_directory_of_a_copy_are_ignored` |
| `--queries export/type=user` was indexed with `--input export` | Partition values counted as part numbers | A whole partition is refused | `test_partition_of_queries_is_not_indexed` |
| `search` skipped `feed.json` and `feed.jsonl.1`, which shifted later results | Only builds inspected skipped files | `search` does too, and numbered names are refused | `test_search_skips_no_file_of_queries` |

A second tester (a model) found two side effects, both corrected and tested in `tests/test_input.py`: a part with only
null embeddings was taken for metadata, and `search` took metadata with any list of numbers for queries.

Their other finds have their own files: [partition types](partition-type-changes.md),
[appended jobs](temporary-parts-omitted.md) and [keys with gaps](complete-exports-refused.md).
