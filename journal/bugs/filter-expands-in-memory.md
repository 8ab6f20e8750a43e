# A 16 MB filter took 700 MB of a node's memory

**Found by** an independent tester of the clients (a model).

**Symptom.** Three requests with 8 million empty conditions grew a node by 2 GiB, and six aborted one with a memory
limit.

**Cause.** The request was parsed whole, and its limits were checked only after the wait for its version.

**Fix.** `CheckRequestEncoding` counts nested messages in the serialized request. The limits that hold for every index
are checked straight after parsing. Internal gRPC methods check the role before the request is read, and large
incomplete native requests now count toward the limit of 128 MiB.

**Cost.** One pass over the tags of each request.

**Test.** `test_oversized_search_fields_are_refused_before_the_request_waits`,
`TransportTest.LimitsIncompleteRequestsAndReleasesTheirBudget`.
