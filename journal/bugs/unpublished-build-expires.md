# A stored build deleted the version that was about to be published

**Found by** an independent tester (a model) as a lead, and reproduced by a developer (a model).

**Symptom.** With `controller.stored_versions = 1` and five concurrent `--no-publish` builds, 2 of 8 publishing builds ended with
`NOT_FOUND: index "items" has no version 17`. A refused publication gave the same error instead of its cause.

**Cause.** A version is unloaded between its registration and its publication, and again after a refusal. Any build that
registered later ranked higher, so the version expired.

**Fix.** `ExpireVersions` keeps a tag's last publishing build until it or a later build is published. Until its publication starts, it displaces no stored build either. Such builds register in
order, so one for each tag suffices, and one whose runner was lost with etcd does not stay forever.

**Cost.** A tag can keep one more stored version.

**Tests.** `ReconcilerTest.StoredBuildsDoNotExpireABuildBeforeItRequestsItsPublication`,
`test_refused_build_keeps_its_version_beside_a_later_stored_build`.
