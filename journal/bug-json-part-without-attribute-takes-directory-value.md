# A JSON part without an attribute takes a directory's value

**Found by** an independent tester of the clients (a model).

**How it showed.** Below `country=all`, `$ne: "us"` returned 500 ids instead of 200.

**Cause.** `SplitRows` decides for each file, not for the export, whether it stores the attribute.

**Fix.** Open. None was tried.

**Tests.** None.
