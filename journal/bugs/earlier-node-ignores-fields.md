# Nodes of 0.2.0 ignored a named version or a filter, and answered OK

**Found by** an independent tester of upgrades (a model).

**Symptom.** With one of three nodes not yet upgraded, a third of the requests for another version were answered from
the serving one.

**Cause.** Protobuf skips unknown fields, and the client compared nothing but the epoch.

**Fix.** Servers now refuse unknown fields that are not reserved. Released nodes cannot, and a new response field would
have excluded 0.3.0, which does implement filters. So each connection starts with a malformed call of a method that came
with those fields, and `UNIMPLEMENTED` marks the node as outdated. Such a node is asked last and its answer is
discarded. The client also compares the version. `priority` is exempt, because it does not change the answer. The gRPC
transport of the command line probes likewise; it had also dropped `priority`.

**Cost.** One call for each connection. A client of a later release must not send a new field before the servers are
upgraded.

**Test.** `ClientTest.AcceptsFilteredAnswersOnlyFromNodesThatImplementFilters`,
`ClientTest.RejectsAnAnswerFromAnotherVersionThanTheRequestedOne`, `test_requests_with_unknown_fields_are_refused`.
