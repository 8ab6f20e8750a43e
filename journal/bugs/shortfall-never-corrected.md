# A detected shortfall of recall was never corrected

**Found by** a review of the design and independent tests (models).

**How it showed.** The controller logged a recall of 0.70 and started nothing if the traffic had under 300 distinct
queries. Beside a compaction every 5 s, or after a build with `--as-of-revision`, drifted queries stayed refused. A
rollback stopped all corrections.

**Cause.** Detection needed 30 queries and correction 300. Each compaction reset the audit and the time of detection,
and counted as an unfinished rebuild. The rebuild copied the whole request of the original build, less three fields.

**Fix.** The stored calibration queries complete a small sample. Audits and corrections identify a version by its
original, and ignore the hold. The rebuild copies only the list options. If no calibration is possible or helps, the
queries get a [shortfall region](../shortfall-regions.md). `status` shows each shortfall.

Traffic with under 30 distinct queries was not judged at all. It is now, after 100 requests, with the variance of the
recall model.

**Cost.** A correction is now published during the hold of a rollback, and a rebuild then unloads the withdrawn version.

**Tests.** `test_drift_corrections.py`, `AHoldDoesNotStopTheCorrectionOfTheServedVersion`.
