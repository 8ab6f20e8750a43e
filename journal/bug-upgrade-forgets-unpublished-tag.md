# Untagged requests changed their space after an `unpublish` of 0.3.0

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Release 0.3.0 unpublished an index's only tag. After the upgrade, a plain build of another model took the untagged
callers, who got OK answers with a recall of 0.014. If 0.3.0 had retired the untagged model beside a tag, the undo was refused.

**Cause.** The migration recognized a retired default tag by `default_model_tag`, which is empty in both cases. Two comparisons of
spaces also read the record before its migration.

**Fix.** The migration also finds the tag from the versions that have been served, and those comparisons use `FindLastDefaultVersion`.

**Limit.** If 0.3.0 unpublished several tags, their order is not recorded. The default tag, or else the highest version, counts as the last.
Nothing remains of a tag that it deleted.

**Cost.** None.

**Tests.** `DefaultTagTest.TheRuleHoldsAfterAnEarlierReleaseUnpublishedTheOnlyTag` and `...RetiredTheVersionWithoutATag`.
