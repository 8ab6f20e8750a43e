# Takedowns blocked the correction of drift

Found by an independent tester of daily operation (a model).

**Symptom.** With 1,000 denials every 10 s, recall stayed at 0.65 through 12 detections.

**Cause.** Each change of 1,000 ids cleared the audited answers and the violation, and so restarted the delay before a
correction.

**Fix.** Both stay. The answers since the change are also judged by themselves, so earlier ones cannot dilute them. The
same case reached 0.919 after 20 s. Its traffic no longer drifts, so it was repeated with a narrow topic that misses the target. Release 0.3.0 stayed
at 0.744 through 13 detections, and the fix went from 0.781 to 0.949 in 20 s.

A tester of fault histories (a model) then found that each denial also cleared the nodes' sampled answers. With five a second, an audit scored about 13
instead of 900, and missed a drift for 200 s. A node now keeps them unless its reservoir is full, and the controller accepts [earlier revisions](allows-starve-audits.md).
It scores an earlier answer without the ids denied since, and skips it if those are over one in 50. That drift is detected after 14 s.

**Cost.** A violation that `allow` has ended may still start one recalibration.

**Tests.** `test_drift_is_corrected_while_takedowns_keep_arriving`, `test_audit_keeps_the_answers_before_a_denial_and_before_a_small_allow`.
