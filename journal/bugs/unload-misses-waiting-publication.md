# `unload` did not stop a publication that waited for a canary

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A `rebuild` waited for a loading canary. `cancel` referred to `unload`, which exited with 0, and the
version was published once the canary had loaded.

**Cause.** `unload` recorded nothing for a version that was registered but not yet pending. Since 8568be2, that state
lasts for the whole load of a canary.

**Fix.** If the version's build has yet to request its publication, `unload` records a refusal.

**Cost.** None.

**Tests.** `ReconcilerTest.UnloadStopsAnAutomaticPublicationThatHasNotStarted`.
