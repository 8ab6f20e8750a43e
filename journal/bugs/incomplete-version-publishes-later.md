# An incomplete version of a tag was published once the tag was served

**Found by** an independent test with random sequences of builds and model tags.

**Symptom.** A tag's first version was stored, and lacked 20 rows that were then upserted only for the old tag. After a newer export was served, `publish` of the first
version succeeded without them.

**Cause.** Only the publication of an unserved tag compared the upserts of the tags.

**First fix.** So did that of a version which was never served, and whose build preceded the served one. A second independent test passed each of those conditions: it unpublished
the old tag first, built the older export again, and published a version that had been served before. The tag then lacked 20 of 20 rows.

**Fix.** One rule replaces the conditions. A publication pairs the upserts of every other tag that is or was served, from the version's export up to the last revision that the
served export can have. For an unserved tag that is the head. If those writes are trimmed, the publication is refused, except for the previous version.

| Version without `--as-of-revision` | Result |
| --- | --- |
| Count from the start of the log | A daily job without the option is refused for every row that precedes its tag |
| **Count from the start of its build, unless it is an earlier build that was never served** | Chosen. The manifest records that revision |

**Cost.** In an index that has or had several tags, a publication reads two manifests, and that of an older export reads the log since that export. Once the log is trimmed, an older
version needs `--allow-missing-upserts`. A deleted tag has no version that shows when it began, so its first call counts as unpaired if the writer sent the other tag first.

**Limits.** `rollback` does not compare tags: it returns to rows that were served until the last publication. A build without `--as-of-revision` is trusted to have the rows from
before its start.

**Tests.** `test_version_from_before_the_upserts_of_its_tag_is_refused_once_the_tag_is_served` and the four tests after it, and `check_missing_upserts` in the model test.
