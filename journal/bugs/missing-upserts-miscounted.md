# The count of missing upserts erred in both directions

Found by an independent test of the new check (a model).

**Symptoms.** `publish` of an unpublished tag served 200 of 200 rows with old vectors, because each had been upserted once before the other tag existed. A correct
build of a new tag was refused for 100 rows, because its export's revision lay between the two upserts of those rows.

**Cause.** Every upsert of the version's own tag since its export awaited a pair, however old it was, and none before the export did.

**Fix.** An upsert awaits a pair only if the other tag may have existed: the export of its oldest stored version is older, or it already has an upsert in the log. The served version's export was used at first, which refused a complete tag after each new export of the other one. That remains if all earlier versions have expired.

**Open.** The pair around the export's revision still refuses the version. Reading the 256 calls before the export for first halves fixed that, but a second test showed
that a backfill in those calls then hid later upserts, and 100 old vectors were served. The log cannot tell the two apart, so that attempt is undone. Both logs are an upsert for the new tag, the export's revision, and an upsert of the same id for the
old tag. Only the writer knows whether the two describe the same state of the row, so the refusal stays until a write can say so.

**Tests.** `test_export_may_begin_between_the_two_upserts_of_a_row` (expected to fail), `test_backfill_before_the_export_hides_no_later_upsert` and `test_upserts_from_before_a_model_existed_hide_no_row_that_an_unpublished_tag_lacks` in
`tests/test_model_changes.py`, and `test_new_export_of_the_served_tag_leaves_a_pair_of_upserts_complete`.
