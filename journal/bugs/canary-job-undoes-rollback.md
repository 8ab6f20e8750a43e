# The daily job with `--canary-queries` undid a rollback

**Found by** an independent test (a model).

**How it showed.** The job served a withdrawn version again, with exit code 0, in three ways: a repetition with the same `--request-id` once the rolled-back
version had been unloaded, an `unpublish` during its build, and a rollback during the checks of its final `Publish`.

**Cause.** The command sent an operator's `Publish`, which overrides every hold. Its own guard inferred a rollback from the states of the loaded versions, in a separate call.

**Fix.** `PublishRequest.is_automatic`. The controller applies the rules of a build's own publication inside the catalog edit, and refuses a build that has been published before.
The guard in the command is deleted.

**Cost.** None.

**Tests.** `AnAutomaticRequestUndoesNoRollbackAndNoUnpublish`, `test_repeated_canary_job_does_not_publish_its_withdrawn_and_unloaded_version`.
