# Idle reflection streams without a token stopped every node

**Found by** an independent tester of the clients (a model).

**Symptom.** Nine connections with 32 idle streams each made a node lose its serving lease, and blocked the commands of
a controller.

**Cause.** gRPC's reflection service is synchronous, so each stream held one of the 256 threads that also renew leases
and run commands.

**Fix.** Reflection runs on two in-process servers of its own, one for callers with a token and one for the others.
Health and reflection calls also have a limit over all connections, from which the first two of each are exempt. A
counter in front of the shared server was not enough: a reset stream leaves the count before its thread ends.

**Cost.** Two more idle gRPC servers in each process. About 30 reflection streams can be open on each.

**Test.** `test_idle_reflection_streams_block_no_other_call`.
