# A few outcomes arrive after the deadline

**Found by** the fault tests on VMs (run by a model); see [fault-testing.md](../fault-testing.md).

**Symptom.** 3 of 609,487 answers came 1.3 to 5.1 ms late, and on an overloaded machine some outcomes came seconds late.

**Cause.** The client compared the time with the deadline, and then took the lock of its routes and copied the answer
before it ran the callback. A thread can also lose its CPU after any comparison.

**Fix.** Partial: the client now compares again as its last step. No fix exists for the rest, because a caller that does
not run can receive nothing. Such an answer is complete.

Of 100,000 queries with a timeout of 2 ms, from a client that shared four cores with three nodes, 3 of 55,765 answers were seen
late, by at most 1.1 ms. Errors come from a timer: 41% of them were late, 0.9% by over 1 ms, and the latest by 4.2 ms.

**Cost.** One clock read for each answer.

**Test.** `test_outcome_arrives_by_the_deadline_while_the_caller_stalls` is expected to fail. The added comparison has
no test, since nothing outside the client can hold that lock.
