# Python's AdminClient cannot connect to an Ed25519 or P-521 certificate

**Found by** an independent tester (a model).

**Symptom.** The TLS handshake with the controller fails with the `grpcio` wheel of PyPI. The command line connects.

**Cause.** Presumably the signature algorithms that BoringSSL in the `grpcio` wheel offers.

**Open.** No fix was tried: `grpc.ssl_channel_credentials` has no parameter for them, so it needs another transport.

**Test.** `test_admin_client_connects_with_every_key_type`, which may fail for these two types. It passes with
conda-forge's `grpcio`, which the tests use.
