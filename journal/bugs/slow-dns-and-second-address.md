# Clients never connected with a slow name server or an unreachable first address

**Found by** an independent tester of the clients (a model).

**Symptom.** Every query failed with `connection timed out`, while gRPC reached the same name. `close()` took 5 s.

**Cause.** One timeout of 2 s covered the lookup and all addresses in sequence, and every attempt started over. Asio
runs lookups on one thread, which it joins.

**Fix.** `TcpConnector` resolves on a detached thread, outside the timeout, and uses the previous addresses after 250
ms. It tries a further address every 250 ms, and each failed attempt starts at the next one.

**Cost.** A thread for each running lookup.

**Test.** `TcpConnectorTest`.
