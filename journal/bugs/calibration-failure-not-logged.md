# The reason for a repeated calibration was never logged

Found by a review.

**Symptom.** A build calibrated three times and trained again with more bits, and nothing said why.

**Cause.** The worker wrote the reason with Abseil's `LOG(WARNING)`, whose threshold the program sets to errors. Its other messages use spdlog.

**Fix.** The worker logs it with spdlog, and the build gets a warning that names the remedy and the reason. No other library code used that macro below `FATAL`.

**Cost.** None.

**Test.** `BuildTest.UnreachableTargetIsRetriedWithMorePrecision`.
