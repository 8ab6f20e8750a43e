# A null attribute in JSON took the value of a directory

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** Below `country=all/`, the rows that omitted `country` matched `{"$ne": "us"}`, although other rows had the field.

**Cause.** The directory was the default of each row, and not of a file without the column.

**Fix.** `pin` records in each range which of those attributes any row of the file has. A row that omits one of them is null.

**Cost.** `pin` searches each line of a partitioned JSON file for the attribute's name, and parses the lines that may have it.

**Test.** `test_directory_supplies_an_attribute_unless_its_files_have_only_other_values`.
