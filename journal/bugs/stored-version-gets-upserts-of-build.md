# A stored version served the upserts that were sent during the build of another model

**Found by** an independent test.

**Symptom.** An unpublished tag was built again from another model, and upserts were sent for it meanwhile. The new version counted them as missing,
and a later `publish` of the earlier version served them.

**Cause.** Until the build ended, upserts had the space id of the stored version.

**Fix.** They have a [provisional id](../upserts-across-models.md#upserts-during-the-build-of-an-unserved-tag), which only the build's version accepts. It stays in use after
the build has failed or was cancelled.

A test of the fix found that a build joined the id of one that was still running, and so received that model's later upserts without a
comparison. Only the id of a build that has ended without a version can be joined.

It also found that the first build after a cancelled one could never be published under a stream of inserts, which nothing can verify. Assuming the same
model would serve the vectors of a model that was tried and cancelled. I let `unpublish` return the upserts of such a tag to the stored version. The next test
showed that writers which still sent the cancelled model then reached that version, so this is undone. **The refusal is open:** one more build with `--no-publish` avoids it.

A third find was that two versions with identical lists shared one delta on a node, and so the upserts of whichever loaded first. The space ids are now part of its key.

**Cost.** The stored version lacks those upserts even if the model is the same, and then needs `--allow-missing-upserts`. Two concurrent first
builds of a named tag no longer share upserts.

**Tests.** `test_stored_version_does_not_serve_the_upserts_during_the_build_of_a_later_model`,
`test_build_of_the_stored_model_has_the_upserts_from_before_and_during_it` and the three tests after it.
