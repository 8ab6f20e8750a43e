# Query files inside the input were indexed

**Found by** an independent tester of builds (a model).

**Symptom.** `queries_1k.npy`, a directory `queries` or a glob as `--queries` added 1,000 rows, and shifted
every row-index id.

**Cause.** The check compared the unexpanded argument with the input files, and took any digit for a part
number.

**Fix.** It expands the argument and compares file identities. A query file is a part only if its path differs
from that of another input file in nothing but numbers, hashes and partition values. `pin` lists the queries
once more.

**Test.** `test_query_files_among_the_input_are_refused` in `tests/test_input.py`.
