# The soak benchmark did not run

**Found by** a developer (a model), on repeating it.

**Symptom.** It ended after its first round with a JSON error.

**Cause.** It passed the build option `--max-excluded-ids` to `bench`.

**Fix.** The option is removed.

**Test.** `test_soak_reports_the_resources_of_every_round`, with rounds of one second.
