# `plan` overstates goodput, and can diverge

**Found by** a developer (a model).

**Symptom.** `goodput_qps` was 50% above the rate that held the service level on 40 VMs, and the server count
can grow without limit.

**Cause.** The [model](../capacity-model.md) ignores latency, and its default fan-out exponent is above 1, so
each server adds more work than it does.

**Fix.** The growth of the fan-out is real, but a fleet need not be one cluster: 459 servers were planned where five
clusters of the measured ten suffice. `plan` now divides a fleet if that at least halves it, which bounds the result
by a multiple of the rate. Lowering the exponent to 1 would not: the demand still grows as fast as the fleet.

The limit of utilization is now the ratio of goodput to saturation rate of a `--find-goodput` measurement, which the
manual's procedure includes. No constant can replace it: the recorded ratios are 0.37 and 0.47 on VMs, and 0.60 and 0.74
on one machine. Without such a measurement `plan` uses 45%, below the ratio of the 40 VMs, and says that it assumes it.
Such a plan has about 1.55 times the servers of one at the former 70%. The ratio of the ten VMs (an
earlier release) would have predicted 12,400 queries/s for the 40, where 15,600 held in one run of three. No new fleet was measured.

**Test.** `tests/test_capacity_plan.py`.
