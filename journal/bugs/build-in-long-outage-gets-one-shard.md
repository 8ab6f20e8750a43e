# A build during a long outage of all nodes got one shard

**Found by** an independent tester of the latest fixes (a model).

**Symptom.** Five nodes were down for longer than the replacement delay when a build started. After their return, its single shard
was served by two of them. Release 0.3.0 built five shards.

**Cause.** `ComputeShardSizes` omitted every node that was down for that long, also when too few remained to publish anything.

**Fix.** Without a majority, every member counts.

**Cost.** If those nodes are then removed instead, the version may not fit on the others, and must be built again.

**Test.** `NodeAvailabilityTest.SizesIncludeEveryMemberWhileAMajorityIsDownForLong`.
