# The soak benchmark did not run

**Found by** a developer (a model), on repeating it.

**Symptom.** It ended after its first round with a JSON error.

**Cause.** It passed the build option `--max-excluded-ids` to `bench`.

**Fix.** The option is removed.

**Test.** None, since its shortest run takes four minutes. [soak.md](soak.md) has a run after the fix.
