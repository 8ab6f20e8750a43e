# A JSON part without an attribute takes a directory's value

**Found by** an independent tester of the clients (a model).

**How it showed.** Below `country=all`, `$ne: "us"` returned 500 ids instead of 200.

**Cause.** `SplitRows` decides for each file, not for the export, whether it stores the attribute.

**Fix.** If a file below the same `NAME=VALUE` stores another value or a null, the directory is no partition, and the attribute is
null in the JSON and Parquet files that lack it. That a file stores the attribute does not suffice: appended jobs may differ in
whether they repeat the partition column.

**Cost.** Where only some files of a directory store the attribute, `pin` reads those up to the first other value.

**Test.** `test_directory_supplies_an_attribute_unless_a_file_below_it_has_other_values` replaces a test that asserted the bug.
