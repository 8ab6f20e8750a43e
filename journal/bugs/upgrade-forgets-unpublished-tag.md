# Untagged requests changed their space after an `unpublish` of 0.3.0

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Release 0.3.0 unpublished an index's only tag. After the upgrade, a plain build of another model took the untagged
callers, who got OK answers with a recall of 0.014.

**Cause.** The migration recognized a retired default tag by `default_model_tag`, which is empty for an only tag. Two comparisons of
spaces also read the record before its migration.

**Fix.** The migration also finds the tag from the versions that have been served, and those comparisons use `FindLastDefaultVersion`.

**Tried and removed:** an undo without `--allow-space-change` after 0.3.0 retired the untagged model beside a tag. An independent tester of the
fix (a model) showed that the callers may have changed their space since, which is not recorded. Release 0.3.0 also needs the option there.

**Replaced.** Release 0.3.0 keeps no record of a rollback or of the order of several `unpublish` commands, so this inference could choose the wrong
space. Since 126e3c3a the [default tag](../schema-and-default-tag.md) is stored, and a record that does not determine it refuses untagged requests
until `set-default` (`RecordMigrationTest.AnUnpublishedTagWithoutALastVersionIsAmbiguous`).

**Cost.** None.

**Tests.** `DefaultTagTest.TheRuleHoldsAfterAnEarlierReleaseUnpublishedTheOnlyTag` and `AnUntaggedVersionThatAnEarlierReleaseRetiredIsComparedWithTheServedOne`.
