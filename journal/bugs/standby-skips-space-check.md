# Publishing a standby version skipped the space check

**Found by.** An independent review of the promises (a model).

**Symptom.** After `--allow-space-change`, a plain `publish` of the standby or rolled-back version switched
the space again.

**Cause.** The check was skipped so that the switch would need no object store.

**Fix.** Each successful comparison is recorded with the version and inherited by its corrections. The store
is read only without such a record.

**Cost.** The first such switch between two versions that 0.3.0 published needs the store.

**Tests.** `test_loaded_version_of_another_space_needs_an_option`.
