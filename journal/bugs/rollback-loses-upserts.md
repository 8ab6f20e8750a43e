# A rollback across a change of the space lost upserts

**Found by** an independent test (a model).

**Symptom.** 37 of 37 rows that were upserted for the new model were absent after `rollback`, which succeeded without a
message.

**Cause.** The old version cannot use those vectors, and only a publication counted them.

**Fix.** A rollback to a version that cannot hold the served vectors reads the log since the served export. It is
refused if rows are missing, if that part is trimmed, or if the store does not answer in 5 s. `--allow-missing-upserts`
needs no store. A count after the switch would be only a warning, which a script does not see. `publish` of a version
that was served now also refuses to count in a trimmed log.

**Cost.** Such a rollback can take a second command. Other rollbacks still read nothing.

**Tests.** `tests/test_incompatible_writes.py`, and `roll_back` in the model test.
