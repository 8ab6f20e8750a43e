# The limits of input files failed the compaction of acknowledged writes

**Found by** an independent test (a model).

**Symptom.** Upserts with 16 tags in the selective attribute, or with 250,000 long strings, made every compaction fail.
The writes then stayed in RAM until new ones were refused.

**Cause.** The `train` stage applied the flash budget and the memory estimate for dictionaries to written values. By
reading, so did an inherited `--list-bytes` and the check of the distance resolution.

**Fix.** A rebuild applies none of them: it omits the selective attribute's guarantee with a warning, takes the default
list size, and exceeds the memory estimate. An export of an index with writes may exceed the first and the number of
strings too. Refusing the call that passes 100,000 strings was rejected: nodes cannot tell dead strings from live ones,
so one row with ever new values would have been refused for good. The dictionary stays bounded, because a version above
the limit refuses new strings.

**Cost.** A worker may use more than `--worker-memory-mb` for the strings of one compaction.

**Tests.** `test_long_lists_exceed_neither_the_flash_budget_nor_the_list_size` and
`test_strings_may_exceed_the_worker_memory`.
