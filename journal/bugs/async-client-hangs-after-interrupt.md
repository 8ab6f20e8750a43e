# `AsyncClient` hung after a `KeyboardInterrupt`

**Found by** an independent tester of the clients (a model).

**Symptom.** In 4 of 40 trials, the next search never finished.

**Cause.** The reader consumed the eventfd's count and then popped that many outcomes, so an exception left outcomes
without a count.

**Fix.** The eventfd is readable exactly while the queue has entries, and an entry is removed only after its delivery.

**Cost.** One more call into the library for each outcome.

**Test.** `test_async_searches_finish_after_a_keyboard_interrupt`.
