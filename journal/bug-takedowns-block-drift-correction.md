# Takedowns blocked the correction of drift

Found by an independent tester of daily operation (a model).

**Symptom.** With 1,000 denials every 10 s, recall stayed at 0.65 through 12 detections.

**Cause.** Each change of 1,000 ids cleared the audited answers and the violation, and so restarted the delay before a
correction.

**Fix.** Both stay. The answers since the change are also judged by themselves, so earlier ones cannot dilute them. The
same case reached 0.919 after 20 s. Its traffic no longer drifts, so it was repeated with a narrow topic that misses the target. Release 0.3.0 stayed
at 0.744 through 13 detections, and the fix went from 0.781 to 0.949 in 20 s.

**Cost.** A violation that `allow` has ended may still start one recalibration.

**Test.** `test_drift_is_corrected_while_takedowns_keep_arriving`.
