# A stream of `allow` commands starved the recall audit

**Found by** an independent tester (a model) as a lead, and reproduced by a developer (a model).

**Symptom.** With up to five `allow` commands a second, the audits scored 35 of 3,500 answers.

**Cause.** An audit dropped every answer from before the last `allow`, since the allowed ids would have counted as its misses.

**Fix.** The leader remembers the last 1,000 allowed ids with their revisions. The audit scores an earlier answer as if its
request had excluded the ids allowed since. In the same case it scored 2,880.

**Cost.** An audit's tasks get up to 1,000 more exclusions for each answer. Answers from before the last 1,000 allowed ids are
still dropped.

**Test.** `test_audit_keeps_the_answers_before_a_denial_and_before_a_small_allow`.
