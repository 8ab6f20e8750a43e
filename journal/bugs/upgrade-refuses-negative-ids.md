# After the upgrade from 0.4.0, a build with negative ids was refused

**Found by** an independent test.

**Symptom.** The unchanged daily build failed with "the id type is int64 instead of uint64".

**Cause.** Format 4 does not record whether the input had negative ids, and the schema check read that as unsigned.

**Fix.** The id types are compared only if the served version records its own. There is no cost.

**Test.** `VersionSchemaTest.ComparesTheIdTypeOnlyIfTheServedVersionRecordsIt`.
