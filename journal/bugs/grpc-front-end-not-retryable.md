# `search --front-end grpc` reported no failure as retryable

**Found by** an independent test.

**Symptom.** Rows with `UNAVAILABLE` had `"is_retryable": false`.

**Cause.** The command's gRPC transport never set the field.

**Fix.** It reads the node's trailer, and otherwise decides by the status code. There is no cost.

**Test.** `tests/test_search_command.py`.
