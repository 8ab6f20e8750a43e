# SIGTERM failed admitted queries and reset gRPC calls

**Found by** independent testers of the node and of the clients (models).

**Symptom.** A node exited 1.3 s after SIGTERM and failed up to 425 of 1,600 batch queries. Under load, some gRPC calls
got a TCP reset.

**Cause.** The drain had a fixed limit of 1 s. The node sent only a final GOAWAY, and closed its sockets before clients
had read it.

**Fix.** The node sends the two GOAWAY frames of RFC 9113 and drains each connection: it stays open while its calls run,
for up to 65 s, and then for 1 s unless the client closes it. Connections close before the in-process gRPC server stops,
so no call ends with `CANCELLED`.

**Cost.** A node may take 65 s to stop, and takes 1 s longer if a gRPC client does not react.

**Test.** `tests/test_graceful_shutdown.py`.
