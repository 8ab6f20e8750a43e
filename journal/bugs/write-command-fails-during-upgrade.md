# `upsert` and `update` failed until the nodes were upgraded

**Found by** an independent test of the upgrade from 0.5.0.

**How it showed.** With new controllers and old nodes, the new commands failed with "this server does not know field 10".

**Cause.** They send the `space_fingerprint` of the controller's schema with each write, and a node of 0.5.0 refuses unknown fields.

**Fix.** The schema has no fingerprint while such a node runs.

**Regression.** `set-default` in that period sent 170,000 of 200,000 rows of a running `upsert` to the other model. An independent test found it. In an index with writes, `set-default` is now refused
until all nodes are upgraded.

**Cost.** A command that starts in that period does not notice a change of the embedding space after the last node's upgrade, as with 0.5.0.

**Test.** The finders' scripts, with the binary of 0.5.0. The repository has no test, because its harness cannot start that release.
