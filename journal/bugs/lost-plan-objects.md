# Lost objects of the planner were not written again

**Found by** an independent tester (a model), as a lead from reading the code.

**Symptom.** A build whose blob directory or draft manifest was lost retried its tasks eight times, and
failed.

**Cause.** Only task outputs were attributed to a producer.

**Fix.** Such damage now ends the stage, which is planned again, at most three times. That rewrites the
object.

**Test.** `tests/test_lost_plan_objects.py`.
