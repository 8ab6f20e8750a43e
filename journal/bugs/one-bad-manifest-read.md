# One bad read of the served manifest could drop the live query sample

**Found by** an independent tester of the connectors (a model), as a lead.

**Symptom.** By the code, the build would calibrate on base vectors.

**Cause.** A build must be able to replace a missing or damaged version, and took one read for proof of that.

**Fix.** From a remote store, a manifest or row sample that is missing or fails its checksum is read twice more.

**Cost.** Finding one that is really lost takes 0.5 s longer.

**Test.** `S3ResponseTest.RetriesAManifestThatIsBrieflyDamaged`.
