# `close()` in a signal handler deadlocked

**Found by** an independent tester of the clients (a model).

**Symptom.** 6 or 7 of 40 processes hung after SIGTERM.

**Cause.** The handler ran on the thread that held the client's non-reentrant lock.

**Fix.** The lock is in C++, where no handler runs, and the handle stays valid after `close()`. A reentrant lock would
have let the interrupted call use a freed client.

**Cost.** None.

**Test.** `test_close_can_interrupt_a_search_on_the_same_thread`.
