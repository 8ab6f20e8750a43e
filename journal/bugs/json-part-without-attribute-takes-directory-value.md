# A JSON part without an attribute takes a directory's value

**Found by** an independent tester of the clients (a model).

**How it showed.** Below `country=all`, `$ne: "us"` returned 500 ids instead of 200.

**Cause.** `SplitRows` decides for each file, not for the export, whether it stores the attribute.

**Fix.** If the files of one directory `NAME=VALUE` store other values and never that one, it is no partition. The attribute is then
null in its JSON and Parquet files that lack it, with a warning. That a file stores the attribute does not suffice: appended jobs may
differ in whether they repeat the partition column. A first version also took one null as proof, for all directories of that name. An
independent tester of the fix (a model) then had 99 of 1,099 rows match their country.

**Cost.** Where only some files of a directory store the attribute, `pin` reads those up to the first row with the directory's value.

**Test.** `test_directory_supplies_an_attribute_unless_its_files_have_only_other_values` replaces a test that asserted the bug.
