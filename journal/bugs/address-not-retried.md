# A query failed although its only address was about to reconnect

**Found by** an independent tester of the clients (a model).

**Symptom.** Behind one address of a load balancer, restarts failed queries. So did the first query of a process that
had been paused for minutes.

**Cause.** A call never used an address twice, and ended when no attempt was pending.

**Fix.** An address whose connection failed is eligible again once it has reconnected, and a client's call waits for
that. Attempts on a connection that has been silent for 10 s do not count toward the limit.

**Cost.** In the first second of a complete outage, `UNAVAILABLE` comes after up to 1 s or half of the timeout.

**Test.** `DispatcherTest.RepeatsACallOnTheSameAddressAfterAReconnection`.
