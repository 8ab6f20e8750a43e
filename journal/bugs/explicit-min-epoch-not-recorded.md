# A client that passed `min_epoch` saw a denial undone

**Found by** an independent tester of the clients (a model).

**Symptom.** After an answer of epoch 2 to a request with `min_epoch=2`, 5 to 7 of 30 clients got epoch 1 from a
partitioned node.

**Cause.** To save a lock, the client recorded only an epoch above the request's `min_epoch`, which it assumed to be its
own record.

**Fix.** It compares with the epoch that it had recorded when it routed the query.

**Cost.** None.

**Test.** `ClientTest.RemembersAnEpochThatTheCallerRequested`.
