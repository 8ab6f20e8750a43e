# `**` matched exactly one directory level

**Found by** an independent tester of builds (a model).

**Symptom.** `items/**/*.parquet` published 1,000 of 3,000 rows.

**Cause.** Each component went to `fnmatch`, for which `**` is `*`.

**Fix.** The component `**` matches any number of directories, and each file is selected once. `**.parquet` is
refused, since tools disagree on it.

**Test.** `InputListingTest.RecursiveWildcardMatchesEveryDepthOnce`.
