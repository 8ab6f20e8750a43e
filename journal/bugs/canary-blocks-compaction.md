# A canary that took the last drive space stopped all writes

Found by an independent test (a model).

**Symptom.** With a served version, a standby and a canary on drives for three versions, every compaction was refused with `too little drive space`, and writes got
`RESOURCE_EXHAUSTED` until an operator unloaded one.

**Cause.** A standby or canary is unloaded once its compaction has failed, but a refused publication did not count as a failure.

**Fix.** A publication that is refused for space counts. The cost is that version, which is unloaded only when the writes' RAM is three quarters full.

**Test.** `tests/test_compaction_space.py`.
