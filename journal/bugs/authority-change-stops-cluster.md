# The documented change of the certificate authority stopped the cluster

Found by an independent test (a model).

**Symptom.** With new certificates and one round of restarts, writes failed from the controller's restart on, and searches from the second node's, until etcd restarted.

**Cause.** A process keeps the authority that it loaded, so restarted and other processes rejected each other.

**Fix.** The guide has three rounds, of which the first makes every process trust both authorities. The programs are unchanged.

**Test.** `test_every_restart_of_a_change_of_authority_keeps_searches_and_writes` in `tests/test_deployment_credentials.py`.
