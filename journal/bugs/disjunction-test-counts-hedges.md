# A test of filters failed on a duplicated scan

Found by a CI run on a loaded machine.

**Symptom.** `test_disjunction_reads_only_the_lists_of_its_operands` counted 73.2 lists for each of 30 queries, against a limit of 72. It counts exactly 72 when it passes.

**Cause.** It summed the nodes' counters, which include every attempt, and had no margin. The 36 further lists fit one hedged call to a shard. That is inferred: pausing a
node did not reproduce it.

**Fix.** The test sums the lists that the answers report, which equal the counters without duplicates. Its filters and its limit are unchanged.
