# Hard queries were allowed 0.01 less than the target

Found by a review of the history (a model).

**Symptom.** The guarantees promised the target for hard queries alone, but the lowest parts of `rec` and `text` had 0.897.

**Cause.** Two failing builds were answered by weaker requirements. Each kind of query could lack 0.006, and the hardest twentieth 0.01.
The least margin subtracted a standard error from both, and more from the rule for a tripled share, before the build had tried more bits.
The audit allowed every kind 0.01. The gate published any shortfall with exclusions that was within 4.27 standard errors.

**Fix.** Every stratum must reach the target, usually by one standard error, which implies the rule for a tripled share. Recall curves
continue to a third of the allowed miss rate above the target, so that this is reachable. The audit allows nothing for a kind with 5% of the traffic.
The gate raises the probe k until its measurement with exclusions, now of at least 100 queries, is within every limit.

One allowance remains, for a calibration that can neither add bits nor skip fewer groups. It accepts a stratum whose shortfall is
within 1.645 standard errors, if more lists would not raise its recall. Otherwise three misses among 20 queries at k = 1 would refuse a
healthy recalibration.

**Cost.** 0% to 2% more lists on 150,000 generated rows. See [the totals](../cost-of-corrections.md).

**Tests.** `RecallRequirementsTest`, `RaisesTheProbeKUntilTheMeanWithExclusionsReachesTheTarget`, `NamesAHardFifthThatIsSlightlyBelowTheTarget`.
