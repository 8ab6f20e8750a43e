# Rotated JSON Lines files were omitted beside the current file

**Found by** an independent tester of the connectors (a model).

**Symptom.** With `items.jsonl.1` to `.3` beside `items.jsonl`, a build and `search` read 286 of 2,000 rows.

**Cause.** A skipped file counted as a copy if its name without the extension was selected.

**Fix.** JSON Lines with a number or date after the extension, compressed or not, is refused before that exemption applies.

**Test.** `ExportChecksTest.RefusesIncompleteExports`.
