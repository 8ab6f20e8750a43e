# `allow` failed for a list of millions of ids

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** `allow --ids` with 3,000,000 ids failed with gRPC's message size error, although an id list may
have 10,000,000.

**Cause.** All ids are sent in one request, which is limited to 16 MiB.

**Fix.** The controller accepts 77 MiB for this one method from a caller with the admin token, so the list stays one
change with one request id. Several requests could have failed halfway.

**Cost.** The controller holds a few copies of up to 80 MB during such a call.

**Tests.** `test_ten_million_ids_are_one_change`, for the CLI and Python.
