# A drive that returned wrong data stayed in service

**Found by** an independent tester of nodes and drives (a model).

**Symptom.** One drive returned zeros without an I/O error. Its node could load no shard, and new versions
kept one replica.

**Cause.** A failed read-back was attributed to no drive.

**Fix.** The read-back is compared with the written bytes, and a difference is an error of that drive. A
checksum alone would also blame drives for a damaged object in the store.

**Test.** `ShardLoaderTest.WrongReadBackIsAnErrorOfItsDriveOnly`.
