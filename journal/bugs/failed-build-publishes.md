# A build that was reported as failed was published

**Found by.** Independent testers of the clients, of the catalog and of the operator's tools (models).

**Symptom.** `build` and `reshard` failed with a plain `UNAVAILABLE` in an outage, or with `NOT_FOUND` after
the loss of etcd, and their versions were then served.

**Cause.** Only the admin commands reported unknown outcomes, and `GetBuild` read only etcd's build records.
Reading the code showed three more cases: a failed build resumed from an older etcd snapshot, a resumed build
failed on a store error while its version was loading, and an unacknowledged switch ended as `stored`.

**Fix.** Builds share the clients' handling of unknown outcomes. `GetBuild` falls back to the restored index
record. A failure changes that record before it is reported, which invalidates older snapshots. A started
publication is followed to its end without the store.

**Cost.** One catalog write for each failed build.

**Tests.** `test_error_after_a_possible_change_is_an_unknown_outcome`,
`test_build_reports_a_publication_that_outlives_the_data_of_etcd` and
`test_failed_build_does_not_resume_from_an_etcd_snapshot`.
