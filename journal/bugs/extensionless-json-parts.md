# JSON parts without an extension were skipped

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** Flink's `part-<uuid>-0` files were read only if the UUID started with a digit: 800 of 1,600 rows.

**Cause.** Only Parquet was recognized by content. JSON needed a name of Hadoop or Hive.

**Fix.** JSON is also selected if its name has a digit. Under other names, such as `metadata`, it is skipped,
and refused if it holds vectors of the input's dimension. Without other vector files, several rows of vectors suffice.

**Test.** `InputListingTest.SelectsNumberedJsonLinesWithoutAnExtension` and `SelectsUnnumberedJsonLinesWithoutOtherVectorFiles`.
