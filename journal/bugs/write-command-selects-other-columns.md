# A write command read the columns of another model or key

**Found by** an independent test of the command line.

**How it showed.** Each command exited with 0.

| Trigger | Result |
| --- | --- |
| Row 0 of a JSON Lines file lacked the index's `embedding_v2`, as Spark omits nulls | All 98 rows got the vector of `embedding` |
| `upsert --model-tag v2` ran during that tag's first build with `--id-column item_id` | Rows were written under the surrogate key `id` |
| `set-default` ran during an `upsert` without a tag | 170,000 of 200,000 rows of `v2` got the vectors of `v1` |

**Cause.** The columns were selected once, from too little: the first row of each file, the served tag's id column, and the
default tag at the start of the command.

**Fix.**

- Writes and builds fall back to the default column only if no row of any file has the index's column.
- A tag that is not served has the columns of the latest stored export in the space that its upserts reach, or else those of the
  running build. If its settings are lost, or its ids come from no column, a column `id` needs `--id-column`. The first fix took the
  running build or the highest version, and a second independent test showed that either can have another model than that space.
- Each call of `upsert` carries a fingerprint of the tag and the embedding space, and a node refuses it for any other. Sending
  the resolved tag would not cover the unnamed tag or a `publish` into another space, and would change the hash of a repeated call.
  A joined space counts too: at first, the end of a tag's second build of the same model stopped a running command.

An empty `--expected-rows`, as from an unset shell variable, also skipped its check. It is now refused.

**Cost.** A JSON Lines file whose first row lacks the index's column is parsed once more. Nodes of 0.5.0 ignore the fingerprint.

**Tests.** `test_write_columns.py`, `FingerprintMustBeThatOfTheSpaceOrOfAJoinedOne`.
