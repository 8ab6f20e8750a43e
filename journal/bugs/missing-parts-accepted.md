# Exports with missing parts were accepted

**Found by** an independent tester of builds (a model); the manual admitted the first and last parts.

**Symptom.** Without `_SUCCESS`, gaps were accepted in `items-2027-01-0000N`, in `embeddings_2048_0000N`, and
in `data_N` with only 0, 1, 2 and 9. Missing first parts were mostly accepted too.

**Cause.** Any number after a year passed for a month or day, and a series counted as keys once half of its
numbers were missing.

**Fix.** A month or day has two digits and is not 0. Two adjacent numbers make a series, however sparse. Names
of Hadoop, Spark and Hive must start at 0, and other counters of five or more digits at 0 or 1.

**Cost.** Sparse [keys after an unknown word](complete-exports-refused.md), and a series from `part-00001`, now need
`_SUCCESS` or `--allow-incomplete-export`. A [missing last part](missing-last-part.md) needs other evidence.

**Test.** `ExportChecksTest.RefusesIncompleteExports`.
