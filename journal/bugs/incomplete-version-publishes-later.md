# An incomplete version of a tag was published once the tag was served

**Found by** an independent test with random sequences of builds and model tags.

**Symptom.** A tag's first version was stored, and lacked 20 rows that were then upserted only for the old tag. After a newer export was served, `publish` of the first
version succeeded without them.

**Cause.** Only the publication of an unserved tag compared the upserts of the tags.

**Fix.** So does that of a version which was never served, and whose export precedes the served one.

**Cost.** Such a publication reads the log, and also counts rows that the served version lacks too.

**Limits.** Trimmed writes are not counted.

**Test.** `test_version_from_before_the_upserts_of_its_tag_is_refused_once_the_tag_is_served`.
