# `drain` waited silently for a down node or an unreachable store

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With one of five nodes dead, or the store unmounted, `drain` printed nothing for 100 s.

**Cause.** A replica retired only when every assigned one was ready, also that of a dead node. The command's timeout started only
with a persistent loading failure, which an unreachable store never is.

**Fix.** A draining node gives up a shard once every running replica is ready and they number `controller.replicas`. With
fewer it keeps serving, and `drain` fails after 30 s, naming the down node. It does the same for 30 s of store errors.

**Cost.** Until the down node returns or is replaced, a shard may have `controller.replicas` copies instead of its usual number.

**Tests.** `ReconcilerTest.ADrainReportsAnUnreachableStoreOrADownReplica` and
`ADownNodeDoesNotDelayTheDrainOfAShardWithEnoughReadyReplicas`.
