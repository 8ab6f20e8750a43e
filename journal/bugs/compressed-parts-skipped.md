# Some compressed parts were only skipped with a warning

**Found by** an independent tester of builds (a model).

**Symptom.** `de.json.gz`, `de.parquet.gzip` or `de.jsonl.zstd` beside `us.parquet` gave an index of half the
rows.

**Cause.** The list of compression extensions was short and case-sensitive, and a `.json` file counted as data
only after inspection, which a compressed one never got.

**Fix.** One longer list serves both checks, in any letter case. A compressed `.json` file, and a `.gz` file
with no other extension, look like data.

**Test.** `ExportChecksTest.RefusesIncompleteExports`.
