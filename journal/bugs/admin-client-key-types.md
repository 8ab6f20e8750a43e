# Python's AdminClient could not connect to an Ed25519 or P-521 certificate

**Found by** an independent tester (a model).

**Symptom.** The TLS handshake with the controller fails with the `grpcio` wheel of PyPI. The command line connects.

**Cause.** Presumably the signature algorithms that BoringSSL in the `grpcio` wheel offers.

**Fix.** `grpc.ssl_channel_credentials` has no parameter for them. So gRPC connects to a Unix socket that only its own process may use, and a
thread forwards the bytes through Python's `ssl` module. That also resolves the host name for each connection, without gRPC's backoff.

**Cost.** A thread for each controller. Searches and writes do not use it.

**Test.** `test_admin_tls.py`. With `grpcio` 1.86.1 of PyPI, the two key types failed before the fix and pass now. With conda-forge's
`grpcio`, which CI uses, they passed before too.
