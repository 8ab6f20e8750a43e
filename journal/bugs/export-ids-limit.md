# `export-ids` failed late on an index of 2^32 rows

**Found by** an independent tester (a model), as a lead from reading the code.

**Symptom.** It would write 32 GiB, and then report that the format is full.

**Cause.** The header of a `.u64bin` file has a 32-bit row count, which was checked only while appending.

**Fix.** The command refuses such an index before it reads a list or touches the output, and the manual states
the limit. `flashvec verify` has no such limit.

**Test.** The writer's test in `src/dataset/dense_reader_test.cc`.
