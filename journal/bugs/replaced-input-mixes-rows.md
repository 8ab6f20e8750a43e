# `upsert` paired ids with other vectors if its input was replaced

**Found by** an independent test.

**Symptom.** An exporter overwrote an S3 object during the command, which exited with 0 and gave 138,564 of 200,000 ids the
vector of another. A replaced `--ids` file did the same.

**Cause.** Only the size was pinned, and only when a reader opened. Later reads came from the new file.

**Fix.** The validation records a hash of each range of rows, and the second read must reproduce it before those rows are sent.
Modification times were rejected: S3 has whole seconds, and each check is a request.

**Cost.** Two passes of XXH3 over the rows.

A continuation with `--skip-rows` [checks the rows that it skips](skip-rows-of-other-file.md).

**Test.** `WriteInputTest.RefusesRowsThatHaveChangedSinceTheFirstRead`.
