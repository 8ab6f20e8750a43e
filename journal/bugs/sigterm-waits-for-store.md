# A loading node outlasts SIGTERM during an outage of S3

Found by an independent tester of serving fixes (a model). 0.3.0 has it too.

**Symptom.** A node got SIGTERM while it was loading a version and its packets to S3 were dropped. It exited after 196 s, although
[operations.md](../../docs/guides/operations.md) states up to 65 s. With no load pending, it exited after 1.3 s.

**Cause.** From the code, without a stack trace: the shutdown joins the threads of `ObjectLoader` and `ShardLoader`, which see their stop token only
between reads. `ObjectStore` and its S3 retry strategy take no stop token, so a stalled request uses all `store.s3_max_attempts` attempts of
`store.s3_timeout_s` each: about 100 s by default. The 196 s fit two such requests in sequence; which two was not determined.

**Fix.** Since a76415c6, S3 requests can be cancelled, so a shutdown no longer waits for their retries.

**Tests.** `test_loading_node_exits_after_sigterm_during_a_store_outage` allows 15 s. It stalls the node's connections in a proxy.
