# A stopped publication did not reload the canary that it had displaced

**Found by** an independent tester (a model) who read the source, and reproduced by a developer (a model).

**How it showed.** A canary gave its drive space to a new version. After `unload`, `rollback` or `publish` of the
served version, it stayed unloaded.

**Cause.** Only a refusal reloaded it.

**Fix.** Every end of a pending version reloads it, or passes it on to the version that supersedes this one.

**Cost.** None.

**Tests.** `ReconcilerTest.ADisplacedCanaryIsLoadedAgainHoweverThePublicationEnds`.
