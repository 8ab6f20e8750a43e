# `allow` fails for a list of millions of ids

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** `allow --ids` with 3,000,000 ids failed with gRPC's message size error, although an id list may
have 10,000,000.

**Cause.** All ids are sent in one request, which is limited to 16 MiB.

**Fix.** None yet. Several requests would need one request id and one outcome.

**Tests.** `test_allow_accepts_a_list_of_three_million_ids`, an expected failure.
