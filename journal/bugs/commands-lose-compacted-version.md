# Commands lost track of a compacted version

**Found by** independent tests (models).

**How it showed.** A repeated `build --canary-queries --request-id` failed with `NOT_FOUND` after five compactions.
`unload` of a canary succeeded and left its compaction loaded.

**Cause.** Only `Publish` followed compactions, and it did so before its compare-and-swap.

**Fix.** The edit itself resolves the version. `VersionInfo.replaced_versions` lets the command line do the same. The
canary check repeats its measurement on the compaction, at twice the query rate each time.

**Cost.** 8 bytes at most in each build log entry of a compaction.

**Tests.** `UnloadOfACanaryActsOnItsLoadingOrLoadedCompaction`, `ACommandMayNameAnExpiredCompaction`, and the tests of
commands and canaries in `test_builds_beside_compactions.py`.
