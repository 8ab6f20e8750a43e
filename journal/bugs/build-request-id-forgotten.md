# A build's request id was forgotten

**Found by.** Independent testers of the catalog and of open leads (models).

**Symptom.** A repeated `build --request-id` re-created a dropped index without its denylist, published a
cancelled input after an etcd restore, and accepted other arguments after the loss of etcd.

**Cause.** The lookup was skipped for a dropped index, and the arguments and the cancellation were only in
etcd's build record.

**Fix.** The index record, which is replicated and outlives a drop, logs each build's id, arguments and state.
The id of a build that did not finish before a drop is refused.

**Cost.** Up to about 45 KB in each index record. Builds that 0.3.0 started have no entry, so after the loss
of etcd only their inputs and tags are compared.

**Tests.** `tests/test_build_requests.py`.
