# A caller without a token could fill a controller's buffers or a listener's connections

**Found by** a review of the manual (a model), which admitted both.

**Symptom.** Other gRPC calls failed, or new connections were refused.

**Cause.** gRPC's own server buffers a whole health or reflection request before it checks its size, and does not let
its owner close a connection. Nodes counted a connection as a client's before it had presented a token.

**Fix.** Controllers use the nodes' HTTP/2 front end, which replaces the resizing memory quota of
[outages.md](../outages.md). A connection counts as a client's once it authenticates, and at the limit a new connection
evicts an unauthenticated one. Each role has its own budget for incomplete requests. The HTTP listener gave each
connection one of four threads; it now reads and writes asynchronously, evicts its oldest connection at the limit, and
uses the library only to parse and route.

**Cost.** A controller's calls cross one more thread, and it has four more threads.

**Test.** `test_metrics_are_served_beside_idle_and_incomplete_requests`,
`test_controller_does_not_buffer_a_large_request_without_a_token`,
`TransportTest.EvictsUnauthenticatedConnectionsAtTheConnectionLimit`.
