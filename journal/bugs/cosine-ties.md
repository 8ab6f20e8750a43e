# Cosine builds of sparse vectors failed their calibration

**Found by** an independent tester of the connectors (a model).

**Symptom.** 3,000 mostly orthogonal vectors had a recall of 0.863 with every list read, also with the raw encoding.
Multi-hot vectors and scaled copies failed too.

**Cause.** Unit vectors are rounded to float32. The exact search, in double precision, ordered equal cosines by that
rounding error, so true ties at the k-th distance were misses.

**Fix.** An exact cosine distance is rounded to 20 significant bits. All three data sets now build.
[One definition of a tie](../distance-ties.md) for all metrics later replaced the rounding.

**Cost.** Cosine distances within about one part in a million can count as a tie.

**Test.** `RecallScorerTest.RoundingOfUnitVectorsBreaksNoCosineTie`.
