# A restore skipped a record that was stored during an upgrade

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A controller of 0.2.0 led again after one of 0.3.0 and acknowledged a denial. After the
loss of etcd the denial was gone, although the store had it.

**Cause.** The earlier controller keeps the record's term but omits it from the object's name, so the object
looked older and was not read.

**Fix.** Objects whose names have no term are always read, and are ordered by their contents.

**Tests.** `CatalogStoreTest.ReadsANewerRecordWhoseObjectNameLacksTheTerm`.
