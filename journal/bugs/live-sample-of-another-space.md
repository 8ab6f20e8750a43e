# The live sample outlived its embedding space

Found by independent testers of daily operation and of the catalog (models).

**Symptom.** After `drop` and a build from another model, the gate reported 0.905 or more and users got 0.73 to 0.82.
After `--allow-space-change`, `reshard` failed or left 4.7% of the queries below 0.80.

**Cause.** A node cleared its sample only when it next answered a query in another space, and returned it without
naming the space.

**Fix.** The sample carries its `space_version`. The controller keeps only those of the version that the tag serves,
and none without one. It still accepts the unlabelled sample of a 0.3.0 node during an upgrade.

**Cost.** One read of the manifest for each fetch of the sample.

**Test.** `test_live_sample_is_not_used_in_another_space`.
