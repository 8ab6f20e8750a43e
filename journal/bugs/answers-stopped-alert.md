# No critical alert fired when scrapes failed too

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After a change of the query token, all queries and scrapes failed for 261 s with only a warning.

**Cause.** Without samples, the rate in `FlashvecAnswersStopped` is empty instead of 0.

**Fix.** An empty rate counts as 0.

**Test.** `tests/test_alerts.py`, which is skipped unless `prometheus` is on `PATH`.
