# Exports that could show their loss were published

**Found by** an independent test.

**Symptom.** Spark partitions without `_SUCCESS` and without task 0 were published with 1,800 of 2,400 rows; release 0.4.0 had
refused them. So were exports with `shard-2/out/_SUCCESS` or `batch_2/_SUCCESS` and no file beside it.

**Cause.** Both can be complete, since a task or a job may have no rows, and the checks took the favorable reading. Markers
counted only under four directory names.

**Fix.** Both are refused, in any directory, unless `--expected-rows` supplies the missing evidence.

**Cost.** A complete export of such a form needs `--expected-rows`, or `--exclude` for the directory.

**Limit.** Nothing in the files shows a missing last part or a wholly missing partition. The shipped job now passes a row count.

**Test.** `ExportChecksTest`, and the tests of markers and of Spark partitions in `tests/test_input.py`.
