# A long build could never be published

**Found by** a review of the design, and reproduced by an independent test (both models).

**How it showed.** After more than `node.write_memory_mb` of writes since a build started, every `publish` of it was
refused.

**Cause.** Only loaded versions were compacted, and a version that lacks too many writes cannot be loaded.

**Fix.** The version is compacted before it is loaded; see [the design](../catch-up-compaction.md).

**Cost.** Up to four compactions before a publication, and a listing of the log after its base revision.

**Tests.** `WriteBacklogTest`, `test_stored_version_is_published_after_writes_beyond_the_budget`,
`test_build_is_compacted_before_its_publication_despite_a_change_of_leader`.
