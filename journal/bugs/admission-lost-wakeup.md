# Concurrent queries stalled on an idle cluster

**Found by** an independent tester of request histories (a model).

**Symptom.** With several shards and the default timeout, concurrent queries stalled for half of their timeout, and some
were refused with "the request did not start within N ms": 38 to 95 of 3,000 from one `flashvec search`.

**Cause.** A lost wake-up. Completed reads lowered a ticket's bytes, but only the ticket's destruction started waiting
requests. Two queries on two nodes could each finish their local reads and then wait for a remote scan that was queued
behind the other's ticket.

**Fix.** Every decrease of a ticket's bytes starts the waiting requests. A count of those skips the walk over the queue
while none waits. A query also kept the bytes of lists that another replica had sent, or had scanned in a hedge, which
allowed the same cycle; it now releases them when its local scans end.

**Cost.** One comparison for each 64 KiB read, and a walk over the running requests while any waits.

**Test.** `AdmissionQueueTest.StartsAWaitingRequestWhenEarlierReadsComplete`.
