# Outages suspended audits and corrections

Found by an independent tester of fault histories (a model). Recall was 0.69 in each case.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| While all workers refused tasks, audits hung and `flashvec_audit_failed` stayed 0 | The audit waited for any worker that was not down | Quarantined workers do not count; the metric is set after 10 s | `test_audit_fails_while_all_workers_refuse_tasks` |
| After a stall of the store for 40 s, no audit ran for 301 s | The wait was charged to `audit_worker_share` | The charged time per CPU second may at most double between audits, from 8; drift is detected after 5 s | `AuditCostEstimatorTest` |
| A correction started 112 s after etcd's quota was freed | Each failed start doubled the backoff | A start or a recalibration that fails in an outage is repeated after 30 s; it started after 22 s | `OutageDoesNotRaiseTheInterval` |

**Cost.** If the store stays much slower than before, the next few audits exceed their share. A rebuild that fails still doubles the backoff.
