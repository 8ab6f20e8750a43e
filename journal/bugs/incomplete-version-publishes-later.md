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
version needs `--allow-missing-upserts`.

**Third fix.** A third independent test found two more ways to lose 20 of 20 rows, and two false refusals that the second fix had caused.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Loss after `adopt-store` | The record of a deleted tag expired after 1,000 version numbers, and adoption advances them to the Unix time | The latest 64 such records remain |
| Loss by an older export without `--as-of-revision` | It was trusted to have the rows from before its build | The latest 10,000 ids that only another tag has upserted are looked up in the id indexes of both versions |
| The previous version was refused | Its export began between the two upserts of a row | Before it refuses a version of a served tag, the check pairs the whole retained log |
| Complete versions were refused after another tag's deletion | No version showed when that tag began, so upserts before its first were no pairs | They are pairs |

The id index cannot replace the pairs: it would pass every version that has only the older vector of a row. A build without `--as-of-revision` in an index that has or had several tags
now reads the retained log at its publication, and makes up to 10,000 lookups in each version.

**Limits.** `rollback` does not compare tags: it returns to rows that were served until the last publication. A build without `--as-of-revision` is trusted to have the current
vectors of its rows. The log does not show which two upserts belong together, so an unpaired upsert for the version hides the next one for another tag; the row then has its older vector.

**Tests.** `test_version_from_before_the_upserts_of_its_tag_is_refused_once_the_tag_is_served` and the tests after it, and `check_missing_upserts` in the model test.
