# `plan` overstates goodput, and can diverge

**Found by** a developer (a model).

**Symptom.** `goodput_qps` was 50% above the rate that held the service level on 40 VMs, and the server count
can grow without limit.

**Cause.** The [model](capacity-model.md) ignores latency, and its default fan-out exponent is above 1, so
each server adds more work than it does.

**Open,** and no fix was tried: a better model needs measurements of larger fleets.

**Test.** An expected failure in `tests/test_known_issues_nodes.py` shows the divergence.
