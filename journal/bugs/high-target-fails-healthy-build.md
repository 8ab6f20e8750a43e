# Healthy builds with a high target and a small log failed

Found by a developer's sweep of random builds (a model).

**Symptom.** "No list count keeps the recall promise with target 0.99", although "200 sample queries have a mean recall of 1.000".

**Cause.** The confidence bound adds one query without recall, so a few hundred queries never establish 0.98. The other way to pass was that
every query exceeds the target. One query then failed the build, if float32 had swapped two of its results or its curve had ended on a plateau.

**Fix.** Once a build can neither add bits nor skip fewer groups, raw lists are calibrated again with eight times the groups and curves that
continue beyond plateaus. That last attempt also accepts queries that have their highest recall, if the sample's own 95% bound of the mean and
its measured shares are within the promise.

A small index also uses enough queries for 8 misses at the target and its smallest k, if the log has them.

**Cost.** One more calibration, and more routing, for builds that failed before.

Of 70 new random builds, with targets from 0.8 to 0.99 and logs of 300 to 2,000, one failed before that last change and passes
with it. Two recalibrations on 600 queries were refused. One of them passes with raw lists; a recalibration cannot add bits.

**Tests.** `OneUnreachableResultDoesNotFailAHighTargetWithASmallSample`, `HighTargetAtASmallKGetsMoreQueriesInASmallIndex`.
