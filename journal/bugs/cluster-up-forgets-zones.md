# `cluster up` did not store `--zones` and `--drives-per-node`

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A node that a later `cluster up --nodes` added had no zone and 12 drives.

**Cause.** These two options are not settings, and only settings were stored.

**Fix.** They are stored in `layout.toml`. New keys in `cluster.toml` would stop the 0.3.0 processes that read it.

**Cost.** None. A cluster that an earlier release created needs the options once more.

**Tests.** `test_added_nodes_get_the_stored_zone_and_drive_counts`.
