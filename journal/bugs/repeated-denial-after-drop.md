# A denial that was repeated after a drop succeeded without effect

Found by an independent test (a model).

**Symptom.** After `deny --request-id takedown`, `drop` and `build`, the same `deny` succeeded and the id was served.

**Cause.** The request log outlives a drop, so that a retried `drop` cannot delete the new index. It then also acknowledged commands whose effect the drop had undone.

**Fix.** A drop changes a salt in the request hashes of all other commands. Their repetitions are refused, with a message that asks for a new id. Forgetting the
ids instead would let a late retry of `allow` or `unpublish` change the new index. There is no cost.

**Test.** `test_denial_that_is_repeated_after_a_drop_is_refused` in `tests/test_write_outcomes.py`.
