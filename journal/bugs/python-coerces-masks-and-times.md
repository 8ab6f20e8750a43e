# Python read a boolean mask as ids, and a time as an integer

**Found by** an independent tester of the connectors (a model).

**Symptom.** `deny_ids(index, items.id == 500)` denied 0 and 1. A `datetime64[ns]` was compared with an attribute in
seconds.

**Cause.** `operator.index` accepts booleans, and `item()` of a time in nanoseconds is an `int`.

**Fix.** Both are refused, since neither the ids nor the attribute's unit can be known.

**Cost.** None.

**Test.** `test_bytes_text_and_boolean_masks_are_not_ids` and `test_times_are_not_converted_to_integers`.
