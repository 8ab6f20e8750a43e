# An upgrade published an unreadable format and aborted the workers

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** During the documented upgrade from 0.2.0 an audit started a recalibration. A third of the
gRPC queries failed on the node that could not read it, or all workers aborted in a loop.

**Cause.** Nothing compared releases. Workers of two releases exchanged task outputs, which have no stable
format.

**Fix.** A worker and its controller must be of one release, and a build is not resumed by another. No build
starts and no version is published while a running node cannot read its format. Cost: builds that run during
an upgrade must be repeated, and builds and audits wait for an upgraded worker.

**Tests.** `ControllerTest.AWorkerOfAnotherReleaseGetsNoTask`, `ABuildOfAnotherReleaseIsNotResumed` and
`NoBuildStartsWhileANodeCannotReadItsFormat`.
