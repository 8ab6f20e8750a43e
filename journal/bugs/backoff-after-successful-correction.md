# The backoff grew after corrections that helped

Found by an independent tester of daily operation (a model).

**Symptom.** Four items trended in turn. Their corrections started 11, 15, 43 and 104 s after detection.

**Cause.** The interval doubled at every start.

**Fix.** It doubles only if the affected queries lie in a region that was already corrected. A large denial no longer
resets it, since a stream of them would repeat a useless rebuild without limit. The delays are now 11, 13, 24 and 13 s.
Resetting it after a clean audit was rejected: the next trend may begin before one.

**Cost.** Violations in ever new regions start a correction every 30 s at most.

**Test.** `CorrectionBackoffTest`.
