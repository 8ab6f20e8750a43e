# A stored version served the upserts that were sent during the build of another model

**Found by** an independent test.

**Symptom.** An unpublished tag was built again from another model, and upserts were sent for it meanwhile. The new version counted them as missing,
and a later `publish` of the earlier version served them.

**Cause.** Until the build ended, upserts had the space id of the stored version.

**Fix.** They have a [provisional id](../upserts-across-models.md#upserts-during-the-build-of-an-unserved-tag), which only the build's version accepts. It stays in use after
the build has failed or was cancelled.

**Cost.** The stored version lacks those upserts even if the model is the same, and then needs `--allow-missing-upserts`. Two concurrent first
builds of a named tag no longer share upserts.

**Tests.** `test_stored_version_does_not_serve_the_upserts_during_the_build_of_a_later_model` and
`test_build_of_the_stored_model_has_the_upserts_from_before_and_during_it`.
