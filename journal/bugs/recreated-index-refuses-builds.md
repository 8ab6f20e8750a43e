# An index that was created again refused builds for writes that it never had

**Found by** an independent test (a model).

**How it showed.** Two days after an index with writes was dropped and built again, every build without
`--as-of-revision` failed.

**Cause.** The new log starts above 0, and that start was recorded as a trimmed revision.

**Fix.** The trimmed revision stays 0 until it exceeds the start of the log.

**Cost.** None.

**Tests.** `TheRevisionsOfADroppedIndexDoNotCountAsTrimmed`.
