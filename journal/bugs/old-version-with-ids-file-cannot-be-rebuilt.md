# New column rules blocked the rebuild of versions of 0.2.0

**Found by** an independent tester of the input fixes (a model); the last two cases by a developer (a model) who compared the readers.

**Symptom.** `recalibrate` and `rebuild` refused an unchanged file that had an `id` column beside `--ids`, a Spark ML vector
beside the flat list, or a pandas range index named `id`.

**Cause.** Such a version has no stored rows, so its files are read again. The current readers selected columns that 0.2.0 had not.

**Fix.** An id file makes the readers ignore id columns. For such a version they select neither Spark ML vectors nor range indices.
The matrix readers and the validation of vectors have not changed, and versions of 0.3.0 read only their stored rows.

**Test.** `BuildInputTest.SelectsTheColumnsThatBuiltAVersionWithoutStoredRows`.
