# Verification did not prove that an entry has its own vector

**Found by** a review of the verification code (a model); it had not been seen in a build.

**Symptom.** Swapping the attributes of two entries in a list, or of two spill copies, under repaired
checksums, gave a finished build. Swapped vectors were stopped only by the recall gate, on an index of 1,500
rows.

**Cause.** The digests covered the ids of the lists and the stored rows, but not what the lists encode for
each id.

**Fix.** `verify` reads what `pack` read, encodes each list again from the rows of its ids, and compares the
bytes. A stored row's own proposal record now states how many other partitions it was sent to. `verify` sums
the row's hash that many times, and separately the hashes of the received copies. Equal sums prove that each
copy is a stored row, with no further shuffle.

**Cost.** Every list is encoded twice, and the spill copies stay in the store until `verify`. **Rejected.** Decoding an entry and comparing it with its vector needs a tolerance,
under which swapped neighbors pass. **Limit.** A defect that the encoder repeats on both workers is left to
its unit tests and the recall gate. `flashvec verify` cannot repeat this step, because a version does not keep
the spill copies.

**Measured.** In one build of 150,000 x 128 on a busy machine, `verify` took 0.6 CPU seconds and `pack` 1.0;
with 0.3.0 they took 0.1 and 0.5. The store's peak was 6.39 times the input, against 6.35. Nothing larger was run.

**Test.** `SwappedEntriesTest`.
