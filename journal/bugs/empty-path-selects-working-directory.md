# An empty path selects the working directory, or omits its option

**Found by** an independent tester of the clients (a model).

**How it showed.** `upsert --input "$UNSET"` wrote an old export below the working directory, and 50 of 50 deleted rows were
back. `search --exclude-ids ""` and `get 5 --ids ""` ignored the option.

**Cause.** An empty string was both the default of an omitted option and a relative path.

**Fix.** Every option that takes a path has the type name `PATH`, `FILE`, `DIR` or `GLOB`, for which `AddTypeRules` makes an empty
value a usage error. It replaces a check of the `--input` of writes alone. Other text is not affected, since
`--attribute-columns ""` and the model tag `""` are documented.

**Cost.** A script that passed an empty path to omit an option must omit it.

**Test.** `test_empty_path_is_a_usage_error`.
