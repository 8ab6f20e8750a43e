# Upserts through a node of 0.5.0 were lost after a change of the embedding space

Found by an independent test of the upgrade (a model). No release had the bug.

**Symptom.** A build with `--allow-space-change` was published while the nodes still ran 0.5.0. After their upgrade, 100 of 100 later upserts were missing.

**Cause.** Those nodes set no `space_id` in a write record, so the upserts did not reach the version that had accepted them.

**Fix.** A version with a `space_id` is not published while such a node may run, like one of a newer format. Such a change of model waits for the end of the upgrade.

**Test.** `ReconcilerTest.AVersionOfAnotherSpaceWaitsUntilAllNodesAreUpgraded`.
