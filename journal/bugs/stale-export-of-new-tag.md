# The first export of a model tag was not compared with its revision

**Found by** an independent test.

**Symptom.** The first version of a tag served rows that were deleted before its `--as-of-revision`.

**Cause.** The check needed a served version of that tag.

**Fix.** The newest served version of the index supplies the earlier rows. An index that serves no version is still not
checked.

**Cost.** The reads of the check, for the first version of a tag too.

**Test.** `test_rows_that_another_tag_recreated_exist_only_from_that_revision`.
