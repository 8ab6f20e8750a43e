# A log could be repaired beside nodes of release 0.5.0

**Found by** a review of the code (a model).

**Symptom.** `repair-log` and `adopt-store` were accepted during a rolling upgrade. By its code, an old node then keeps
the lost writes in RAM, and answers differently from the others at one revision.

**Cause.** Only the changelog forbade it.

**Fix.** Both commands are refused while such a node may run.

**Cost.** Those nodes must be upgraded or stopped first.

**Tests.** `test_log_is_not_repaired_beside_a_node_of_an_earlier_release`.
