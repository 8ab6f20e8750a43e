# A connection that closed early dropped JSON rows

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A proxy closed one S3 response before `Content-Length`, or within a body that had none. The build
published without 50 to 100 of 2,500 rows.

**Cause.** Arrow reports a ranged read as complete whatever arrived, so `pin` counted lines in an unfilled
buffer. A HEAD without a length made the file look empty.

**Fix.** The HTTP client retries a range with fewer bytes than it should have, and an object's HEAD without a
length. `pin` also compares the size at which it opens a file with the size that it recorded.

**Test.** `S3ResponseTest.RetriesARangeWhoseBodyIsShort`.
