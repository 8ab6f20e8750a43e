# The journal

Each entry records one design decision: the problem, every option with its measurements, and what failed. An entry describes the system as it was
then, often with the names that the source uses; the [glossary](../docs/reference/glossary.md) maps those to the terms of the [manual](../docs/README.md).

## Lists and routing

- [How few bytes a query can read from fixed-size lists](offline-prototype.md)
- [Which lists hold a vector](spilling.md)
- [Clustering and routing under the inner product](inner-product-routing.md)
- [Choosing spill entries by the demand of queries](demand-training.md)
- [Finding all results of the training queries](training-reach.md)
- [Training the routing and the lists together](joint-training.md)
- [Training the lists of a large index](training-at-scale.md)
- [The width of the read ramps](read-ramps.md)
- [The coordinates of inner-product versions](index-space.md)
- [Finding a query's lists within 1 MB of centroids](centroid-routing.md)
- [The order in which a query reads its lists](list-ranking.md)

## Codes

- [The quantizer](residual-codes.md)
- [Choosing the precision on a sample](codec-pilot.md)
- [The precision of the high-precision tier](precise-lists.md)
- [Two tiers for a default build](default-tiers.md)
- [The checksum, scan, selection and merge kernels](scan-kernel.md)

## Recall

- [Predicting each query's list count](probe-model.md)
- [Giving every stratum the target](equal-recall.md)
- [What a better prediction could save](policy-search.md)
- [Which queries need their lists](outlier-margins.md)
- [Recall behind excluded and denied ids](exclusions.md)
- [Queries that estimate their own misses](plan-scan-estimate.md)
- [Ties, and the queries that float32 cannot rank](distance-ties.md)
- [Exact neighbors inside the build](exact-neighbors.md)
- [The first detection of drift](recall-drift.md)
- [Auditing live answers exactly](exact-audit.md)
- [The last resort for a detected shortfall](shortfall-regions.md)
- [Regions in which writes are concentrated](changed-regions.md)

## Requests and filters

- [Filtering inside the search](attribute-filters.md)
- [Nested filters, floats and lists](attribute-types.md)
- [Which attributes get attribute-partitioned lists](access-paths.md)
- [Several vectors and group caps](request-plan.md)
- [Finding a row by its id](id-index.md)

## Writes

- [A durable, ordered log in the object store](write-log.md)
- [Lost objects of a write log](lost-log-objects.md)
- [A store that is older than the catalog](restored-store.md)
- [Carrying the outcome of a write through every layer](write-outcomes.md)
- [How long request ids are remembered](request-id-retention.md)
- [Admission of writes](write-admission.md)
- [Writes in the clients and the command line](client-writes.md)
- [Reading the files of a write with the columns of the index](index-columns.md)
- [Upserts across models](upserts-across-models.md)
- [Detecting an export that is older than its revision](export-revision-check.md)
- [Searching upserted rows](written-rows.md)
- [Updating an attribute without its vector](attribute-updates.md)
- [When and how to compact](compaction.md)
- [The copies of upserted rows](compaction-copies.md)
- [Compacting a version before it is loaded](catch-up-compaction.md)
- [Queries beside sustained writes](write-turnover.md)
- [A day's cycle in one run](write-cycle.md)

## Builds

- [Refusing ambiguous input](input-checks.md)
- [Reading every file that the caller does not exclude](declared-input.md)
- [Detecting another embedding model](embedding-spaces.md)
- [What a new version inherits, and where untagged requests go](schema-and-default-tag.md)
- [Keeping the original vectors](stored-rows.md)
- [Moving rows through the object store](build-data-flow.md)
- [The CPU cost of a build](build-cpu.md)
- [Scheduling on preemptible workers](build-scheduling.md)
- [Small builds beside a large one](concurrent-builds.md)
- [Building 200 billion vectors](build-scale.md)
- [S3 throttling and other S3 services](s3-access.md)

## Shards

- [Placing shards on nodes, and lists on drives](placement.md)
- [Overlapping shards](shard-overlap.md)
- [The shard routing table](home-table.md)
- [Dividing drive space between replicas and overlap](shard-scheme.md)
- [Copies, replicas and overlap from the size of a query](list-copies.md)
- [Nodes per query on trained embeddings](shard-fan-out.md)
- [One drive quota for each index](drive-quota.md)
- [Popular regions across nodes](hot-spots.md)

## The node

- [Reading lists from the drives](drive-reads.md)
- [Popular lists on one node](hot-drives.md)
- [The query path against the hardware's limits](node-roofline.md)
- [The CPU time of a query](query-cpu.md)
- [What the fixes of 0.4.0 cost the query path](cost-of-corrections.md)
- [State that all serving threads share](shared-state.md)
- [The first balancer of serving threads](thread-balancing.md)
- [One queue for the node](node-queue.md)
- [Loading and restarting at full size](loading-and-restart.md)
- [Recognizing drives, and readiness](drive-identity-and-dependencies.md)

## Clients, the network and overload

- [The native protocol and the C++ client](transport.md)
- [The gRPC front end](grpc-front-end.md)
- [The HTTP front end](http-front-end.md)
- [The Python client](python-client.md)
- [Finding the nodes from one address](node-discovery.md)
- [Routing in the client](client-routing.md)
- [How a query crosses the cluster](query-protocol.md)
- [The first admission control](admission-control.md)
- [Detecting nodes that are alive but cannot answer](failure-detection.md)
- [One dispatcher and one admission queue](dispatcher.md)
- [Missed deadlines near saturation](goodput.md)
- [Dividing large scans](divided-scans.md)
- [Containing the overload of one index](index-isolation.md)
- [What one large request costs the others](request-cost.md)

## The catalog

- [Loading and switching versions](publication.md)
- [When a replica is ready](replica-readiness.md)
- [One protocol for durable, acknowledged changes](catalog-protocol.md)
- [Leases without a leader](delegated-leases.md)
- [Quorums that survive a cloned node](cloned-nodes.md)
- [Denials that do not rewrite the denylist](incremental-denials.md)
- [Outages with an outside cause](outages.md)
- [The limits of etcd, S3, gRPC and io_uring](external-limits.md)

## Testing

- [Checking the guarantees from outside](fault-testing.md)
- [Checking acknowledged commands](acknowledgement-testing.md)
- [Sanitizers and fuzzers with prebuilt libraries](sanitizers.md)
- [A model test of the whole lifecycle](lifecycle-model.md)
- [Checking the upgrade to 0.5.0](release-0.5.0.md)
- [Resource growth under repeated builds](soak.md)
- [Layers inside the modules](source-layout.md)

## Measurement

- [Where the time goes](where-the-time-goes.md)
- [The generated benchmark data](generator.md)
- [The load generator](load-generator.md)
- [The first complete system](baseline.md)
- [The figures of release 0.2.0](benchmarks-0.2.0.md)
- [The figures of release 0.5.0](benchmarks-0.5.0.md)
- [Comparisons with ScaNN, SPANN and RaBitQ-SSD](peers.md)
- [The latency floor of the test cluster](network-floor.md)
- [Up to 2 billion generated vectors on 40 nodes](fleet-runs.md)
- [Trained embeddings on 40 nodes](tower-fleet.md)
- [Extrapolating to the target fleet](capacity-model.md)

## Bugs

[bugs/](bugs) has one entry for each defect, with its cause and its fix. The [README](../README.md#known-issues) lists those that are open.
