# `get`, `search` and an early `deny` took an unused column `id` for the ids

**Found by** an independent test.

**Symptom.** The index had the ids of `sku`, from a table that also had `id`. `get --ids` and `search --exclude-ids` read a list with only
`id` as skus. So did `deny` while no version was served.

**Cause.** Only the leading controller had the columns, and only those of a served version. Reads must work without a controller, so they did not ask.

**Fix.** Every command asks. The configured nodes answer with their placement, and the controller is the fallback. Without a served version it
supplies the newest stored one, or else the settings of a running build. Only an index with none of those has no column to compare.

**Cost.** One call to each configured node. With only gRPC addresses, or nodes of 0.5.0, such a list needs a controller or `--id-column`.

**Tests.** `tests/test_id_list_columns.py`.
