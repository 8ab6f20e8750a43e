# A canary that took the last drive space stopped all writes

Found by an independent test (a model).

**Symptom.** With a served version, a standby and a canary on drives for three versions, every compaction was refused with `too little drive space`, and writes got
`RESOURCE_EXHAUSTED` until an operator unloaded one.

**Cause.** A standby or canary is unloaded once its compaction has failed, but a refused publication did not count as a failure.

**Fix.** A publication that is refused for space counts. The cost is that version, which is unloaded only when the writes' RAM is three quarters full.

A second test found that the standby was unloaded, and `rollback` failed, although the canary's space would have sufficed. After a refusal for space,
the canary now goes first, and the refused compactions are repeated before anything else is unloaded.

**Test.** `tests/test_compaction_space.py`.
