# A running build stopped compactions, and so writes

**Found by** a review of the design, and reproduced by an independent test (both models).

**How it showed.** During an ordinary build, the first compaction stayed `waiting`, and 190 of 500 writes were refused.
A running `rebuild` or `recalibrate` also kept compactions from starting, and failed if one was already loading.

**Cause.** A compaction was a rebuild with one more field, and inherited the order of builds. Its number would have made
the earlier build obsolete. A correction could replace only the exact version that it started from, or one compaction of
it.

**Fix.** `GetBuildKind` names four kinds, and only builds from files have an order, which follows their input version. A
correction replaces any compaction of its base, even if that has expired. The controller cancels a compaction whose
version is no longer loaded.

**Cost.** Compactions and corrections get three times the workers of a default build, which slows that down while they
run. A compaction that overlaps the publication of a correction is wasted.

**Tests.** `BuildKindTest`, `ACorrectionReplacesTheCompactionsOfItsExpiredBase`,
`test_compaction_is_published_while_an_earlier_build_runs`,
`test_correction_does_not_delay_a_compaction_and_is_published`.
