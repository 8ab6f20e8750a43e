# `--skip-rows` continued in an index that was created again

**Found by** an independent test.

**Symptom.** An interrupted `delete` was continued after a `drop` and a new build. It succeeded, although the new index had the skipped rows.

**Cause.** The checksum of the skipped rows covered the name of the index, but not its drops.

**Fix.** It includes `last_dropped_version`. A command without `cluster.controllers` asks the nodes for it.

**Cost.** One call to the controller, or to the configured nodes, for each write command.

**Test.** `test_continuation_is_refused_after_a_drop` and the test after it.
