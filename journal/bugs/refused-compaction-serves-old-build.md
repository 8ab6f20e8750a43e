# The remedy for a refused compaction served the previous build

**Found by** two independent tests (models).

**How it showed.** The drive quota refused the compaction of the standby, with the advice to raise it and publish the
version again. That served the previous export, with exit code 0.

**Cause.** Only the automatic publication knew that a compaction takes over a role.

**Fix.** `publish` and `load` of a compaction that has not replaced its version give it that role. If that version is no
longer loaded, they are refused and name the version that has those rows. The message now says that the controller
repeats the compaction.

**Cost.** None.

**Tests.** `PublishingARefusedCompactionOfTheStandbyDoesNotServeIt`.
