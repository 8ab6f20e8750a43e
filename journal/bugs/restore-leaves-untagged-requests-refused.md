# Untagged requests stay refused after the rebuild of an index that a backup lacks

**Found by** an independent tester of [the fix for such indexes](returning-node-adds-index-without-objects.md) (a model).

**How it showed.** The index had one model tag. After the restore and a build with the same tag, requests without a tag got `FAILED_PRECONDITION`.

**Cause.** That fix unpublishes the tag. Untagged requests then return only to the embedding space that they left, which cannot be compared
because the store has lost the version.

**Fix.** The [default tag](../schema-and-default-tag.md) is now stored, and a build after the restore serves its requests again.

**Test.** `test_untagged_requests_reach_a_rebuilt_index_that_the_backup_lacks`.
