# `update` wrote the name of a directory above its input

**Found by** two independent tests.

**Symptom.** In the working directory `day=2026-01-05/pricing`, an update of `price` also set `day` in every row.

**Cause.** Partition directories were searched in the whole absolute path, and a write selected every attribute that it found.

**Fix.** A directory that is an `--input` or above one supplies a value only to an attribute that the same command names in
`--attribute-columns`. Otherwise a write or a build is refused. Ignoring the directory was rejected: an upsert of
`export/country=us` would then have erased the country. Paths lose their `..` first.

**Cost.** A job that relies on such a directory needs `--attribute-columns`.

**Test.** `test_only_directories_below_the_input_supply_values_by_default` in `tests/test_write_input.py`.
