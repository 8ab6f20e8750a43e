# Python wrote a null vector component as 0

**Found by** an independent test of the clients.

**How it showed.** DuckDB returns a list with a null as a masked array. `upsert` stored the value below the mask, and `search` used it.

**Cause.** `np.asarray` drops masks.

**Fix.** A masked component becomes NaN first, which both calls refuse with its position.

**Tests.** `test_masked_component_is_refused`.
