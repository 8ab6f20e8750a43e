# `get` and `query_id` failed during an outage of the store

**Found by** an independent test that checked clients' records against the promises (a model).

**How it showed.** With default options, 10,000 rows and drives that were 1% full, every lookup by id timed out while the store was down.

**Cause.** The [id index](../id-index.md) stayed in the store whenever it alone took a version beyond the flash budget, whatever space the drives had.

**Fix.** It is on the drives if the version then takes at most half of its drive space, the share that precise lists may also take. Otherwise the build warns.
A compaction at first did not, and nobody follows an automatic one, so the controller now also logs every warning of a build.

**Rejected.** Reserving its space before the overlap would send every query to more nodes, also for indexes without lookups. Letting it fill
the whole drive space would leave none for a second index.

**Cost.** About 2.3 bytes for each dimension, row and replica on drives with spare space, so that such a version can exceed 1,150 bytes for each row.

**Open.** Without that spare space, lookups still need the store.

**Tests.** `test_search_by_id_needs_no_store`, `test_id_index_is_read_from_the_store_only_if_the_drive_space_is_too_small`, `IdIndexLocationTest`,
`test_compaction_warns_if_it_leaves_the_id_index_in_the_store`.
