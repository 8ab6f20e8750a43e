# A dead block device counted as full

**Found by** an independent tester of nodes and drives (a model).

**Symptom.** After a device's capacity became 0, every download failed with `No space left on device`, and the
drive stayed in service.

**Cause.** `ENOSPC` was exempt from the error count for every drive, although only a file can lack space.

**Fix.** On a block device it is a drive error.

**Test.** `DriveArrayTest.WriteToADeviceThatLostItsCapacityIsADriveError`.
