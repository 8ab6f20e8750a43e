# Takedowns in a topic hid its answers from the audit

Suspected by an independent tester from the code, and reproduced by a developer (both models).

**Symptom.** At k = 20, denying one row that a topic's 100 answers contained left only the 20 other answers in the next audit.

**Cause.** The audit dropped an answer if over 1 in 50 of its results was denied afterwards. Below k = 50, one result sufficed.

**Fix.** Results that were denied later count as hits, and the others are scored as an answer for a smaller k. Without those hits, the
misses would weigh more, and takedowns would look like drift. The audit now scores all 120 answers, within 0.002 of their exact recall.

**Cost.** The score can be too high by up to the denied share. An answer is therefore still dropped if over half of it was denied before the audit.

**Test.** `test_audit_scores_answers_with_a_small_k_whose_results_were_denied_later`.
