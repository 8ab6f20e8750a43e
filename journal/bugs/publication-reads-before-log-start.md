# A publication read the log from before its start

**Found by** seed 241 of the lifecycle model test.

**How it showed.** In an index with two model tags that had been dropped and created again, the build of an older export ended with
"the write log is trimmed up to revision 3, and so lacks the writes after revision 0".

**Cause.** The search for the earlier upsert of a pair began at the catalog's trimmed revision. That is 0 in such an index, whose log starts later.

**Fix.** It begins at the start of the log if that is later.

**Cost.** One more read of the log's range in a publication that would otherwise be refused.

**Test.** `test_older_export_is_checked_in_an_index_that_was_created_again`.
