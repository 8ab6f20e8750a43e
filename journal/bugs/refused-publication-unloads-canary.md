# A refused publication unloaded the canary

**Found by.** An independent tester of open leads (a model).

**Symptom.** After `publish` or `load` was refused for lack of space, the canary's queries failed. An
automatic rebuild also unloaded it.

**Cause.** The canary, and with `--discard-rollback-version` the standby, was unloaded before placement was
tried.

**Fix.** Both are unloaded only together with a placement that fits, and the canary only if its space is
needed. If that version is refused later, the canary is loaded again. A rebuild leaves it in place.

**Cost.** Nodes with enough drive space hold a fourth version during a publication. A rebuild that fits only
without the canary is refused.

**Tests.** `ReconcilerTest.APublicationWithoutSpaceUnloadsNothing`,
`ACanaryYieldsItsSpaceAndIsLoadedAgainAfterARefusal` and `ACanarySurvivesARebuildAfterDrift`.
