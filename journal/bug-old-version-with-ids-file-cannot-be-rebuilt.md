# A 0.2.0 version with `--ids` cannot be rebuilt

**Found by** an independent tester of input files (a model).

**How it showed.** With an `id` column in the Parquet input, `recalibrate` and `rebuild` report a changed schema.

**Cause.** `OpenReader` does not ignore that column for a snapshot with an ids file.

**Fix.** Open. Ignoring it worked, but was part of [a change that was left out](bug-skipped-files-hold-rows.md).

**Tests.** None.
