# A fetch of many groups exceeded the message limit

**Found by** an independent tester of the query path (a model), in the source.

**Symptom.** A replica answered a fetch of over 16 MiB of groups with `RESOURCE_EXHAUSTED`. It was shown with a direct call, not with a query.

**Cause.** Lists were fetched in chunks, and groups in one message.

**Fix.** The caller asks for 2 MiB, and repeats the call for the remaining groups. A node of 0.3.0 still sends all.

**Test.** `ShardServiceTest.AFetchOfManyGroupsReturnsOnlyTheRequestedBytes`.
