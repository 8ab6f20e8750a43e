# Standard tools could not use the health service

**Found by** a developer, and by an independent tester of the clients and connectors (both models).

**Symptoms.** `grpcurl HOST describe` failed with "Symbol not found: grpc.health.v1.Health". A health check that named
`flashvec.v1.SearchService` got `NOT_FOUND`.

**Causes.** gRPC lists its health service in reflection but has no descriptor of it. Only the empty name was registered.

**Fix.** The program links the descriptor, and registers the name of each service.

**Tests.** `test_grpcurl_describes_every_service` and `test_health_check_accepts_the_name_of_a_service`.
