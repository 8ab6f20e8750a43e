# Python read one row of several columns as ids

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** `deny_ids(frame.to_numpy())` with the single row (id, seller id) also denied the seller's id.

**Cause.** The check for several columns ignored axes of length 1.

**Fix.** An array must have one value in each row. Callers flatten one of shape (1, k) themselves.

**Test.** `test_ids_mixed_with_other_integers_are_refused`.
