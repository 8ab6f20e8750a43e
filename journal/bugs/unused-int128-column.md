# An unused Polars `Int128` column failed a build

**Found by** an independent tester of the connectors (a model).

**Symptom.** The file was refused with `Integers with more than 64 bits not implemented`.

**Cause.** Arrow parses the whole Arrow schema that a writer stores in the footer.

**Fix.** If it has a type that Arrow lacks, the file is opened by its Parquet schema alone.

**Test.** `test_unused_column_of_a_type_that_arrow_lacks_is_ignored` in `tests/test_input_ambiguity.py`.
