# `--allow-space-change` mixed the vectors of two models

**Found by** a review of the design, and an independent test (both models).

**Symptom.** The new version had 100 vectors of the old model, and after a rollback the old one had 100 of the new.

**Cause.** An upsert selected its versions by tag and dimension alone.

**Fix.** Records and manifests have a `space_id`; see [the design](../upserts-across-models.md).

**Cost.** A build that changes the space merges the writes twice. Every build that merges writes reads the served
version's log once more.

**Tests.** `test_upsert_reaches_only_the_versions_of_its_space` and
`test_version_of_another_space_is_refused_if_it_would_share_the_upserts`.
