# The cluster token could write, and workers had the write token

Found by a review, and reproduced by an independent test (models).

**Symptom.** A call of `LogService/Append` with only the cluster token deleted a row. The deployment guide and the Kubernetes manifests gave workers the query and write tokens.

**Cause.** The internal method required a weaker role than the public one, and one file of secrets went to every host.

**Fix.** An append needs the cluster token and the write token, so controllers need the latter too. Nodes of 0.5.0 do not send it, so the leader accepts appends without
it while such a node is registered in etcd, to which workers have no access. The first version of that refused the writes of such a node during its shutdown, as an independent test of the upgrade found; they now get `UNAVAILABLE`. Workers get only the cluster token. They can still write to the object store, and so to the log in it.

**Tests.** `LogServiceTest.AnAppendNeedsTheWriteTokenOnceAllNodesSendIt`, `tests/test_deployment_credentials.py`, `tests/test_kubernetes.py` and `FleetWriteLogsTest`.
