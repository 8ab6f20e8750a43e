# A failed listing or a dangling link dropped input files

**Found by** an independent tester of builds (a model).

**Symptom.** One 404 from a proxy for one S3 listing, or one link to a missing directory, published an index
without 200 of 5,000 rows. So did an empty 200.

**Cause.** With `allow_not_found`, Arrow takes a 404 on any page for the end of a listing, and the AWS SDK
parses an empty body as an empty page. Arrow's local listing omits entries whose `stat` fails.

**Fix.** Input is listed without `allow_not_found`. The HTTP client turns a listing response that is not S3's
XML into a retried error, which also protects the listings of the store. Local directories are read entry by
entry, and a dangling link fails the build. So does a named pipe, which would block its reader.

**Test.** `S3ResponseTest`, `InputListingTest.RefusesDanglingLinksAndNamedPipes`.
