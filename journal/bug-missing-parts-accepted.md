# Exports with missing parts were accepted

**Found by** an independent tester of builds (a model); the manual admitted the first and last parts.

**Symptom.** Without `_SUCCESS`, gaps were accepted in `items-2027-01-0000N`, in `embeddings_2048_0000N`, and
in `data_N` with only 0, 1, 2 and 9. Missing first parts were mostly accepted too.

**Cause.** Any number after a year passed for a month or day, and a series counted as keys once half of its
numbers were missing.

**Fix.** A month or day has two digits and is not 0. Two adjacent numbers make a series, however sparse. Names
of Hadoop, Spark and Hive must start at 0, and other counters of five or more digits at 0 or 1.

**Cost.** Keys such as `category_1`, `category_2`, `category_17`, and a series from `part-00001`, now need
`_SUCCESS` or `--allow-incomplete-export`. **Not decidable.** Parts 0 to 8 of ten are, file for file, a
complete export of nine, and parts 1 to 9 one that counts from 1. Requiring `_SUCCESS` would refuse every
export of pandas, pyarrow and DuckDB, which write none.

**Test.** `ExportChecksTest.RefusesIncompleteExports`; `tests/test_known_issues_input.py` shows what remains.
