# One index's audit delayed the corrections of all

Suspected by an independent tester of fault histories, and reproduced by a developer (both models).

**Symptom.** A recalibration that was due did not start until the running audit had ended, which takes minutes for a large index.

**Cause.** One thread ran the audits and started the corrections in turn.

**Fix.** That thread also advances the corrections every 2 s while it waits for an audit's tasks. Audits still run one at a time, within their share of the workers.

**Test.** `test_long_audit_of_another_index_does_not_delay_a_correction`.
