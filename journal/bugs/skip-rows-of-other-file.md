# `--skip-rows` skipped rows that were never written

**Found by** an independent test (a model).

**Symptom.** A continuation with a changed file succeeded, although the interrupted command had not written its first
rows.

**Cause.** The option was only a count.

**Fix.** The command prints a checksum of the rows that it has written, and the continuation needs it. It covers the
ids, values, attribute names, index, tag and operation, but not the file, so later rows may be corrected. Looking up the
request ids instead would work only while they are remembered.

**Cost.** A script must pass `--skipped-rows-checksum` with `--skip-rows`.

**Tests.** `test_interrupted_command_reports_the_written_rows_and_continues`,
`test_continuation_is_refused_if_a_skipped_value_has_changed`.
