# Requests that named the serving version were never audited

**Found by** an independent tester (a model) who read the source, and reproduced by a developer (a model).

**How it showed.** Callers that pinned the serving version were missing from the audit and the live sample, so their
drift went unnoticed.

**Cause.** To exclude canaries, nodes excluded every request with a `version`.

**Fix.** They record the answers of the current version of a tag, however it was selected.

**Cost.** One map lookup for each query.

**Tests.** `test_requests_that_name_the_serving_version_are_sampled`.
