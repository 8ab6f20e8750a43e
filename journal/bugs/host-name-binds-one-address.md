# A controller on `localhost` accepted only one address family

**Found by** an independent tester of the clients' fixes (a model).

**Symptom.** Release 0.3.0 listened on 127.0.0.1 and ::1. Afterwards, one of them got "Connection refused".

**Cause.** Controllers had moved from gRPC's listener to the nodes', which bound only the first address of a name.

**Fix.** The RPC and HTTP listeners share one function, which binds every address of the name that the host has.

**Test.** `test_host_name_includes_each_of_its_local_addresses`.
