# `allow` failed for a list of millions of ids

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** `allow --ids` with 3,000,000 ids failed with gRPC's message size error, although an id list may
have 10,000,000.

**Cause.** All ids are sent in one request, which is limited to 16 MiB.

**Fix.** The clients send a list of over 2,000,000 ids as the requests of one `StreamDenylistUpdate` call. The controller merges
them, so the list stays one change with one request id, and only the last names the index, so a broken stream changes nothing.
The call needs the admin token before anything is buffered, and counts toward the 128 MiB of incomplete requests.

| Rejected | Why |
| --- | --- |
| 77 MiB for one `UpdateDenylist` request, the first fix | The manual promises that a request over 16 MiB is refused |
| A compressed list | A set of 10,000,000 arbitrary ids needs 50 MiB |
| Several calls | They can fail halfway |
| The client sends only the ids that are denied | It must start again after every concurrent denial, so continuous takedowns starve it |

**Cost.** One more method. The controller holds a few copies of up to 80 MB during such a call.

**Tests.** `tests/test_long_id_lists.py`, for the CLI and Python.
