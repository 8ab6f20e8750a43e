# The shipped daily job served old values, and then failed every day

**Found by** an independent test.

**Symptom.** After one update, each build replayed it over the export's newer value. Once the log was trimmed, each was refused.

**Cause.** The unit had fixed arguments, and the command line could not read a revision.

**Fix.** `deploy/rebuild.sh` reads the revision with `flashvec get-revision`, runs the operator's export, and passes the revision
and the reported row count to the build. That order cannot give too high a revision. A metadata file in the export was rejected,
because every exporter would have had to learn its format. A build that replays writes without a revision now warns.

**Cost.** The unit needs an `EXPORT_COMMAND`.

**Test.** `test_shipped_daily_job_passes_the_row_count_and_the_revision` in `tests/test_write_input.py`.
