# Valid requests exceeded the limits of a message or a connection

**Found by** independent tests.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A request for 10 rows failed on a sharded index, as retryable | A shard returned the attributes of all candidates, and its limit counted results | The query [looks up](../request-cost.md#attributes) the attributes of its answer instead. Bundles count the bytes of group keys, and lookups those of rows |
| An answer above 16 MiB failed as retryable overload, or closed an HTTP connection | Only the transport compared its size | The coordinator refuses it as not retryable, on every interface |
| 256 concurrent `get` calls lost their connection | Their replies were complete together, and exceeded the 64 MiB of unread output | Calls finish in the order of their deadlines. A large reply to a client that is 48 MiB behind becomes `RESOURCE_EXHAUSTED` |

**Cost.** HTTP and gRPC answers between 16 and 64 MiB, which a node returned if it did not forward the query, are refused. Looking up
the attributes repeats the query's reads, and adds one for each row of the answer.

**Test.** `test_large_requests.py` and `HttpCallTest.AResponseAboveTheOutputLimitIsRefused`.
