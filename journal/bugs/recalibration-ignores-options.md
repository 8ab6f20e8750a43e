# A recalibration ignored `recall_target`

**Found by** an independent tester of the clients (a model).

**Symptom.** `AdminClient.recalibrate(recall_target=0.97)` published a version with the old target of 0.8. Other options of the
promise, the lists and the shards were ignored too, and the build listed an input that it never read.

**Cause.** `InheritSettings` overwrote those fields without comparing them.

**Fix.** `CheckInheritedSettings` refuses a value that differs from the inherited one. Inputs and the metric are still accepted,
because `start_build` requires them, but are not listed.

**Cost.** `start_build` always sends a target, a k range and an exclusion limit. In a request with all of them, the default values
therefore count as unset.

**Test.** `test_recalibration_and_rebuild_refuse_settings_that_they_would_ignore`.

**Input options.** The first fix left `ids_file`, the columns, the attributes, `file_order` and `use_row_index_ids` uncompared, and a
rebuild ignored `reshard`. These are now refused too. A request that repeats the arguments of the original build is accepted, and so are
the `allow_` options, which change no result. The test is `test_rebuild_refuses_input_options_that_it_would_ignore`.
