# A burst of large queries made the client close its connection

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** 1,000 concurrent queries with 10,000 exclusions each, to an idle node: 82% to 97% failed with `UNAVAILABLE`.

**Cause.** The limit of 64 MiB on unread output protects servers, but also applied to a client's own requests.

**Fix.** Above a quarter of that limit, a channel queues requests until earlier ones are written. A cancelled request leaves
the queue, so it holds only pending calls.

**Cost.** One more copy of a queued request.

**Test.** `TransportTest.QueuesRequestsThatExceedTheOutputLimitAndDropsCancelledOnes`.
