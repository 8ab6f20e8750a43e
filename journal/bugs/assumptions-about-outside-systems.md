# Assumptions about outside systems

**Found by** an independent comparison of the code with the standards and manuals that it relies on (a model).

| Mismatch | Fix | Test |
| --- | --- | --- |
| Denials can fill etcd's default quota with about 55 minutes of history, but `status` accepted 3 hours | The default of `controller.etcd_history_retention_s` is 40 minutes | None for the default |
| The documented lifecycle rule kept delete markers, 3,000 of which raised `get_revision` from 18 to 70 ms | The manual and the check of the bucket require `ExpiredObjectDeleteMarker` | `test_status_reports_versioning_without_an_expiration_rule` |
| That check ignored size filters, a legacy `Prefix` and suspended versioning | A rule with a size or without a filter does not count, and suspended versioning does | The same, for the prefix |
| A file system without hard links gave a retryable error | `FAILED_PRECONDITION` | None |
| A client that half-closed got no response, although its write took effect. 2,000 pipelined searches closed the connection | HTTP/1.1 reads no input while a call runs or a response is unsent. A client's disconnection therefore no longer cancels its search before the timeout | `test_client_that_half_closes_gets_every_response` |
| An empty line between requests, a target in absolute form and a percent-encoded index name were refused | All are accepted | The same |
| JSON refused an enum's number | It is accepted | `test_enum_takes_its_number` |
| ISO 8601 without seconds, and the basic format, were refused | Both are accepted. Eight digits without a time are not | `ConvertsTimesWithoutSecondsAndInTheBasicFormat` |
| A controller was ready without etcd or the store, so an update with a wrong setting replaced all three | `/readyz` needs both, once for each process | `test_controller_with_a_wrong_store_is_not_ready` |
| The idle timeout of HTTP/1.1 was not documented | It is | None |

**Not changed.**

- The tests still run on etcd 3.4.16, although the manual requires 3.5.13. Neither conda-forge nor Debian offered a 3.5 release to the
  build machine.
- The check does not look for the rule that aborts multipart uploads.
- The refusal of large floats from JavaScript and Go was [fixed later](http-refuses-large-float.md).
