# A write that was reported as refused took effect

Found by independent tests and a review (models).

**Symptom.** The error did not say that the outcome was unknown, and `get` found the rows.

| Trigger | Cause |
| --- | --- |
| The acknowledgement is read at the deadline | The dispatcher counted an answered attempt as having no effect |
| A paused leader commits after its successor has refused the retry | The node's log client forgot the first attempt |
| The listing after a commit fails | The leader returned that listing's code |
| A repetition follows a rollback to another schema | The node validated it before the leader looked up its id, and the client took `INVALID_ARGUMENT` as definite after any attempt |

**Fix.** [One rule for all layers, and a lookup for invalid calls](../write-outcomes.md), which has the costs.

**Tests.** `WriteSenderTest.AnAcknowledgementThatIsReadAfterTheDeadlineIsNoRefusal` and `AnInvalidRetryLeavesTheOutcomeUnknown`,
`LogServiceTest.ARefusalAfterAnAttemptWithoutAResultIsAnUnknownOutcome`, `StoredLogTest.AnErrorAfterTheCreationOfASegmentIsAnUnknownOutcome`, and
`tests/test_write_outcomes.py`.
