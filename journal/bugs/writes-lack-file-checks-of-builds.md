# Writes lack two checks that builds apply to a set of files

**Found by** a comparison of `PinSnapshot` with `WriteInput`. An independent tester of the clients (a model) had suspected the first.

| How it showed | Fix |
| --- | --- |
| Below `country=all`, a file without `country` got `"all"` beside a file that stores `"us"`. [A build gives null](json-part-without-attribute-takes-directory-value.md) | Both use `ListFilesInContradictedDirectories`. Such a file of a write omits the attribute, so an `update`, or an `upsert` in an index with several models, is refused instead of erasing values |
| `upsert --row-index-ids` accepted a file that `--input` selects twice, and wrote it under two ranges of ids | Both use `CheckRowPositions` |

**Cause.** The checks were functions of the build's snapshot.

**Cost.** Where only some files of a directory store the attribute, a write reads those once more, up to the first range with the
directory's value.

**Not a bug.** The tester also suspected that an index built with `--ids` lets a write use the `id` column that the build ignored.
That write is refused (`test_upsert_refuses_the_id_column_that_a_build_with_an_id_file_ignored`).

**Tests.** `test_write_takes_no_value_from_a_contradicted_directory` and
`test_upsert_with_row_indices_refuses_a_file_that_is_selected_twice`.
