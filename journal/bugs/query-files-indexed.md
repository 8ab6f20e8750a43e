# Query files inside the input were indexed

**Found by** an independent tester of builds (a model).

**Symptom.** `queries_1k.npy`, a directory `queries` or a glob as `--queries` added 1,000 rows, and shifted
every row-index id.

**Cause.** The check compared the unexpanded argument with the input files, and took any digit for a part
number.

**Fix.** It expands the argument and compares file identities. A query file is a part only if its path differs
from that of another input file in nothing but numbers, hashes and partition values. `pin` lists the queries
once more.

An independent tester of the clients (a model) found two more forms, each with 2,600 rows for 2,000 items:
`--queries 'type=user/*.parquet'`, since only the argument's last component was tested for a partition, and an unquoted
`--input *.npy`, since a named file was exempt. The partitions of each query file are now tested, and the exemption is gone.

**Cost.** To index a file that is also the query sample and not a numbered part, `--queries` needs a copy of it.

**Tests.** In `tests/test_input.py`: `test_query_files_among_the_input_are_refused`, `test_partition_of_queries_is_not_indexed`,
`test_one_part_but_not_all_parts_of_a_partition_may_be_the_query_sample` and `test_query_file_that_a_shell_glob_names_is_not_indexed`.
