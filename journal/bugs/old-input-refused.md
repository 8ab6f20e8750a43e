# New input checks blocked the recalibration of versions of 0.2.0

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A version that 0.2.0 had built from a matrix with `--id-column` could not be recalibrated, resharded or rebuilt.

**Cause.** It has no stored rows, so its input files are read again, with the stored options. The readers now refuse that
option for a matrix, and also a file with another possible embedding column or a late id field.

**Fix.** Those checks do not apply to the snapshot of an existing version. The files must still be unchanged.

**Test.** `BuildInputTest.ReadsTheAmbiguousInputOfAVersionWithoutStoredRows`.
