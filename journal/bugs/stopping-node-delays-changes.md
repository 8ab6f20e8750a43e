# Every change took 6 s while a node finished its queries

**Found by** an independent tester of the clients' fixes (a model).

**Symptom.** One of three nodes got SIGTERM during a long query. Three successive denials took 6.6, 5.6 and 5.6 s. After
SIGKILL, only the first is delayed.

**Cause.** The [longer drain](sigterm-fails-calls.md) closes the listeners for up to 65 s before the process exits. The
node kept renewing its serving lease over outgoing connections. The leader could neither reach it nor find it silent, so
each change waited for a whole lease.

**Fix.** The node stops exchanging catalog messages when it closes its listeners. Admitted queries have pinned their view and
need no lease. The denials now take 5.2, 0.03 and 0.02 s. Keeping the listeners open was rejected, because gRPC clients would
reconnect after the GOAWAY frame.

**Cost.** From 4 s into a drain, the node refuses new queries on its remaining connections, and the clients fail over.

**Test.** `test_stopping_node_does_not_renew_its_serving_lease`.
