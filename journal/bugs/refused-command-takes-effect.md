# A refused command took effect later

**Found by.** Independent testers of the clients and of the catalog (models).

**Symptom.** During an S3 hang, `allow` said "nothing was changed" and lifted the denial afterwards.
`AdminClient` also raised `DeadlineExceededError` in place of `UnavailableError` with paused controllers.

**Cause.** Both clients reported only their last attempt. An earlier one had timed out, and its handler
committed when the store resumed.

**Fix.** Both clients report an unknown outcome after any attempt that may have reached a leader. For
repetitions by other processes and for generated clients, the controller turns a failure into `UNKNOWN` while
another call with the same request id is running. Abandoning a handler at its deadline was rejected: with a
store slower than one attempt, no denial would ever commit.

**Cost.** A refusal that follows a failover or a paused controller needs one repetition to become definite.
Attempts that were never sent are recognized by gRPC's message, and any other message counts as unknown.

**Tests.** `tests/test_command_outcomes.py` and `CommandTrackerTest`.
