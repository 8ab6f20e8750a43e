# Repeating the tutorial's daily job changed the served version

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A late repetition of one day's job replaced the next day's version. After a rollback, a repetition
made the withdrawn version a canary, and the next job published during the hold.

**Cause.** The job uses `load` and `publish`, which are an operator's overrides of the hold and of the order of
builds.

**Fix.** The job checks both before each of those commands.

**Cost.** The check and the command are two calls, so a rollback between them is still overridden.

**Tests.** `test_repeated_tutorial_job_respects_later_builds_and_rollbacks`.
