# After a change of the embedding space, an older export was published without upserted rows

**Found by** an independent test (a model).

**How it showed.** 20 rows were upserted, and a current export of a new model was published with `--allow-space-change`. A build from an older export of that model then
replaced it without the 20 rows, even with its correct `--as-of-revision`.

**Cause.** The [check between two exports](incomplete-version-publishes-later.md) ran only in an index with another tag, and its lookup compared the tags of upserts but not their spaces.

**Fix.** Both also apply to a version whose space is not the first of its tag, and an upsert counts for a version only in that version's space.

**Cost.** Such an index has the cost of one with several tags: a build from an older export, or without a revision, reads the log at its publication. It was not timed.

**What remains.** With one tag, writes that have been trimmed are not counted.

**Tests.** `test_older_export_needs_the_rows_upserted_for_the_former_space`.
