# An incomplete version of a tag was published once the tag was served

**Found by** an independent test with random sequences of builds and model tags.

**Symptom.** A tag's first version was stored, and lacked 20 rows that were then upserted only for the old tag. After a newer export was served, `publish` of the first
version succeeded without them.

**Cause.** Only the publication of an unserved tag compared the upserts of the tags.

**Fix.** So does that of a version which was never served, and whose export precedes the served one.

**Cost.** Such a publication reads the log, and also counts rows that the served version lacks too.

**Limits.** Trimmed writes are not counted.

**Open.** A second independent test passed each of the three conditions of `MayPrecedeUpsertsOfTag`: it unpublished the old tag first, built the older export again, and published a version
that had been served before. The tag then lacked 20 of 20 rows. No fix has been tried. One rule could cover all three: compare whenever the export revision of the version is below that of
the served one, with every tag that has upserts in the log between them. `test_version_from_before_the_upserts_of_its_tag_is_refused_after_the_migration` is an expected failure.

**Test.** `test_version_from_before_the_upserts_of_its_tag_is_refused_once_the_tag_is_served`.
