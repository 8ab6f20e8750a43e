# A past error of the leader's clock refused all writes

**Found by** an independent test of the operator's tools (a model).

**Symptom.** The leader's clock was 8 hours ahead for 15 minutes and 262,144 calls. After its correction, every write with a generated id was refused as too old, also after
a restart or a `drop`.

**Cause.** The time of the last forgotten call only rose, and every segment stored it. A call with a future time also stopped the expiry of all later ones.

**Fix.** A forgotten time in the future becomes the start of the 15 minutes that are remembered, and a new leader takes the newest segment's value. A call with a future time expires with a later call.

**Limits.** After a clock error of 10 to 15 minutes, the refusals still last for up to 5 minutes. If the leader's clock jumps forward, or is corrected after it was behind, the ids beyond the last
262,144 expire early. To a new leader, such calls look exactly like old ones. Trusting the times that the ids state would instead let one client's clock decide, and covers no id of the caller's own.

**Tests.** `RequestHistoryTest.AClockThatWasAheadRefusesNoIdAfterItsCorrection` and `AnEntryWithAFutureTimeExpiresWithTheLaterOnes`.
`KnownIssueAClockThatWasBehindForgetsIdsEarly` shows the limit.
