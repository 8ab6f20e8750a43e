# A rebuild dropped the training log

Found by an independent tester of daily operation (a model).

**Symptom.** After an automatic rebuild, reads once rose from 45 to 202. The harder queries that caused it explain an
unknown part of that.

**Cause.** A rebuild trained only on the live queries that calibration left over, usually none.

**Fix.** It also trains on the stored trained queries of its base version, apart from those near its calibration queries.
It then takes the training time of the original build. Lists of 0.3.0 have no stored queries.

**Test.** `test_rebuild_on_the_live_sample_keeps_the_training_log`.
