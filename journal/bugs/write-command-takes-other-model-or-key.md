# Write commands took the column of another model or key

**Found by** an independent test of the clients. Each case exited with 0.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `set-default`, the printed continuation of an `upsert` wrote 1,000 of 1,000 checked rows to the other model | The checksum had the tag argument, but not the model that it resolved to | It includes the space fingerprint |
| `upsert --model-tag v2` wrote `embedding_v1` if no row had `embedding_v2` | The fallback to the only list | It is refused in an index that has or had another model. Always refusing would break jobs of one model that build and write from different names |
| After builds without `--embedding-column`, an `upsert` wrote another model's vectors to 50 of 50 rows | The manifest had no name to compare | It records the inferred name in a field of its own. Later builds inherit the existing field, and would refuse parts that name the column differently |
| After a build from other columns, writes used those of the version before | The manifest recorded the inherited names although the input lacked them | It records the names that the build used |
| A file with `ID` and `ITEM_ID` changed the rows of `ID` in an index of `item_id` | Only the default was matched in any letter case | `id` beside another spelling of the index's column is refused, also in a build |
| A file of user embeddings beside one of items overwrote 50 of 50 items | Only builds compared the selected columns of their files | Writes share that check, and need one name in an index with several models |
| An attribute that one file of an `upsert` lacked was erased in every tag | The calls named the attributes of all files | Such files are refused in an index with several models |
| `--input ""` wrote the files of the working directory | An empty path was normalized | It is refused |

**Regression.** After one build from an export that had the same ids under the name `id`, the manifest forgot `item_id`, and a `delete` with both columns removed 3 rows of the surrogate key.
An independent test found it. A build of a stored tag without `--allow-space-change` now keeps the inherited name: other vectors for the same ids would be another space.

**Limits.** An inferred name only refuses files and selects no column, so a file with several lists still needs `--embedding-column`. It is unknown for a running build, for files that differ in it,
and for a version that 0.5.0 built or retrained; an upsert then takes the only list of a file.
A build that changes the key to `id` without `--id-column` keeps the former name if the
keys share no values or it has `--no-publish`, and one that renames the column with `--allow-space-change` forgets it. Both builds warn.

**Tests.** `test_build_records_no_inherited_column_that_its_input_lacks` and the tests after it. Processes of 0.5.0 served, wrote, compacted and retrained versions with the new field in a manual check.
