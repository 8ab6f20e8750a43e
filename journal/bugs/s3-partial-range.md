# A response for a part of the requested range published a wrong index

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** A proxy answered ranged reads with status 206 and a shorter `Content-Range`, as HTTP permits. One such response
published 3,587 of 20,000 JSON rows. With every range limited to 512 KiB, 19% of the items of an `.npy` file had a wrong vector.

**Cause.** The [check for short reads](s3-short-read.md) compared the body with the response's range instead of the request's.

**Fix.** A response must start at the requested offset, and end at the requested one or at the end of the object. Any other is retried.

**Cost.** Behind a gateway that limits every range, a build fails with a gateway error.

**Test.** `S3ResponseTest.RetriesAResponseForAnotherRange`.
