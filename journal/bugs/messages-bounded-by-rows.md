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

**One query could exceed the limit of unread replies.** In a full test run, `test_group_keys_of_many_candidates_fit_the_responses_of_a_shard` was refused once, because its 32 vectors
requested about 70 MB from one shard at once, and the coordinator read them late. A query with several vectors now awaits at most two messages' worth of results at a time.
Concurrent queries of that size can still be refused as overload. `test_shard_responses.py` throttles the link between the nodes until the shard has created every
requested response, of 65 MB in all. Without the bound, that query is refused with 45 MB unread.
