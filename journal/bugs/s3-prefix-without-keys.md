# An S3 partition whose own listing was empty was omitted

**Found by** an independent tester of the connectors (a model).

**Symptom.** From MinIO, the partition `brand=Acme&#xD;` was left out without a warning.

**Cause.** The listing returns that prefix changed, probably decoded twice, and a prefix without keys counted as an
empty directory.

**Fix.** A prefix that its parent has listed must have a key. That also refuses a partition that is deleted during the listing.

**Test.** `InputListingTest.RefusesAListedS3PrefixWithoutKeys`.
