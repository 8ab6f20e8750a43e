# Rotated JSON Lines files were omitted beside the current file

**Found by** an independent tester of the connectors (a model).

**Symptom.** With `items.jsonl.1` to `.3` beside `items.jsonl`, a build and `search` read 286 of 2,000 rows.

**Cause.** A skipped file counted as a copy if its name without the extension was selected.

**Fix.** JSON with a number or date after the extension is read, through gzip if necessary, and refused if a row has a vector.
A compressed file that cannot be read whole is refused too.

A first fix went by the name alone. It refused `config.json.1` beside JSON Lines, which 0.3.0 had built, and still skipped the
rows of `items.json.1` beside Parquet. The second took rows that did not parse, as after `copytruncate`, for no rows; a tester
(a model) had 300 of 600 published. Such a file must now be valid JSON without a vector at any depth.

**Test.** `ExportChecksTest.SkipsRotatedOrCompressedJsonOnlyIfItHasNoVectors` and `RefusesCompressedJsonThatCannotBeInspectedWhole`.
