# An export without its last part was built although a manifest listed it

**Found by** an independent tester of builds (a model); the manual admitted it.

**Symptom.** Parts 0 to 8 of ten were published if the loss was under 5%.

**Cause.** Only names and times were checked, and no marker's content.

**Fix.** The files that `_SUCCESS` (S3A and manifest committers, at most 100), `_metadata`, `_committed_*` or a Redshift
manifest lists must exist. A Databricks part is refused if its transaction has `_started_*` alone, even under a later
job's `_SUCCESS`, or if a commit has removed it. Only `_metadata` was tested with its real writer (pyarrow); the tests
write the other formats themselves.

**No fix is possible without such a file.** Let writer A export nine parts and finish, and writer B export the same nine,
at the same times, and die before a tenth. pandas, NumPy, pyarrow and DuckDB write nothing else, so the two directories
agree in every name, byte and time. A build is a function of the directory, the command and the served version, which
are all equal, so it accepts both or refuses both. Refusing A refuses every export of those writers. The same holds for
an empty `_SUCCESS` that was copied before the last part, and for part 0 of names that may count from 1. The served
version's size is the only other evidence, and `--allow-shrink` already guards it.

**Test.** `ExportChecksTest.RefusesAnExportWithoutAFileThatItsManifestLists` and
`RefusesTheFilesOfFailedAndOverwrittenDatabricksJobs`; `test_last_part_that_the_parquet_summary_lists_is_required`.
