# Many writes to one id failed every compaction

**Found by** an independent test (a model).

**Symptom.** After 120,000 upserts of one id, each compaction needed 607 MiB for one bucket, and the limit was 512.

**Cause.** The bucket count assumed evenly spread ids, and a merge task loaded every write of its bucket.

**Fix.** `ApplyChange` is associative, so a route task combines the writes of each id, for up to 100,000 ids at a time,
and sends only the result.

**Cost.** A route task holds those 100,000 changes, which are at most its part of the log.

**Tests.** `CombinesTheWritesOfAnIdBeforeItsBucketReceivesThem`.
