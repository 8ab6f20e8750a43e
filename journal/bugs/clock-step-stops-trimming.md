# A forward step of the leader's clock stopped the trimming of the write log

**Found by** an independent test (a model).

**How it showed.** The clock was a year ahead for 2 s. Afterwards no segment was deleted, also after a restart.

**Cause.** The index record kept a revision's time and an unload time from the future. Their ages were negative, so they never expired.

**Fix.** A stored time above the current one is lowered to it, once the leader's clock has not gone backward for a sixteenth of the retention period (three hours by default).

**What failed.** The first fix lowered the times at once. An independent test then set the clock eight days back for one collection, after whose correction seconds-old writes were trimmed.

**Cost.** A clock that stays behind for that long, and is then corrected, ends a retention period early, as a forward step does. Loaded versions and running builds keep their writes regardless of the time, and a version or export
that needs trimmed writes is refused.

**Tests.** `TrimsAgainAfterAForwardStepOfTheClockIsCorrected`, `ABriefBackwardStepOfTheClockExpiresNothing`.
