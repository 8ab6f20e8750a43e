# CPU contention took healthy drives out of service

**Found by** an independent tester of nodes and drives (a model).

**Symptom.** During a publication beside three busy processes, up to 4 of 12 tmpfs drives were declared hung.

**Cause.** The loader runs under `SCHED_IDLE`, and a transfer's age included the loader's wait for a CPU after
the system call.

**Fix.** Each drive has a thread of normal priority that runs and times its blocking transfers. It costs two
context switches per transfer, and a drive has one such transfer at a time.

**Test.** `DriveArrayTest.SuspendedCallerDoesNotMakeItsTransferOverdue`.
