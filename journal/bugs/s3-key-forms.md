# S3 input was omitted beside a marker object, or behind two slashes

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** With the empty object `x/de` beside `x/de/`, or the key `x/de//items.parquet` under a glob, half
of the rows were missing.

**Cause.** The marker was read as an empty input file. Arrow lists the prefix `de//` as the directory `de`
itself.

**Fix.** An empty object with keys below it is a directory. A listing that contains its own directory is
refused, since Arrow cannot open such keys.

**Test.** `InputListingTest.HandlesS3MarkerObjectsAndEmptyKeyComponents`.
