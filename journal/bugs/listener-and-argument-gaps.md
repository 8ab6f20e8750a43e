# The controller's new listener and Python's id lists had gaps

**Found by** an independent tester of the client fixes (a model).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Without a token, 15 MiB of health requests added 590 MiB to a process | Empty messages that no handler read were queued | A second request ends any call but reflection | `test_second_request_of_a_health_watch_ends_the_call` |
| A controller on `0.0.0.0` refused IPv6 | gRPC's own listener had been dual-stack | So is the new one, also with `net.ipv6.bindv6only`, which a second tester (a model) showed the first fix to miss | `test_wildcard_address_includes_each_address_family_of_the_host` |
| `deny_ids` denied both columns of an array, and the keys of a dict | Any integer array was flattened, and any iterable accepted | Both raise `TypeError`, as do masked values | `test_ids_mixed_with_other_integers_are_refused` |

The tester also measured a cost of finishing queries after SIGTERM. The stopping node keeps its lease but no longer
listens, so every change takes about 6 s until its last query has ended.
