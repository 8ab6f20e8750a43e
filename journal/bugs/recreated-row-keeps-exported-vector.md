# A build without `--as-of-revision` restored a deleted row that another model tag had created again

**Found by** an independent test.

**Symptom.** A row was deleted, and then upserted only for the tag v2. The next build of v1 served it again, with its vector from before the delete.

**Cause.** An export of unknown revision may be newer than both writes, and is then the only source of the row's vector. The build assumed that for every export.

| Option | Result |
| --- | --- |
| Always apply the delete | A later tag would lack every row that was ever deleted and created again before it existed, in each of its builds |
| Keep the row if it was created before the tag's first build | Needs a new field in the manifest, and drops a row that a later export with a revision has supplied |
| **Keep the row only if the tag's served version has it** | Chosen. The id index answers for the writes up to the version's base revision, and a later delete always applies |

The first build of a tag or space still keeps the export's row. A new tag's publication counts that row as a missing upsert.

**Cost.** One read of the id index for each such row, in builds without `--as-of-revision`.

**Second symptom.** If the served version lacked such a row, so did every build without `--as-of-revision`, without an error, even from an export that had its new vector.

**Second fix.** No build can choose correctly: an export from before the delete can have the same bytes as one from after the upsert. The manifest therefore lists the exported rows that the build
has omitted, and the publication is refused until each has been upserted for the tag or deleted. Beyond 10,000 such rows, only another build or `--allow-missing-upserts` helps.
A writer that sends each upsert for every served tag never gets this refusal.

**Third symptom.** A third independent test got that refusal although the served version had the rows. An upsert for the tag from before the delete skipped the lookup, and no longer does.

**Tests.** `test_build_keeps_a_row_that_another_tag_has_created_again_only_if_its_tag_serves_it` and `test_build_keeps_a_recreated_row_that_its_tag_serves_despite_an_earlier_upsert`.
