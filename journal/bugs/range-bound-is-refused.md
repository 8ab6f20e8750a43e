# A range filter with nanoseconds or a long decimal was refused

**Found by** an independent test.

**Symptom.** `{"$gt": "2030-01-31T12:00:00.123456789Z"}`, as Go and Java format the time, and `{"$lte": Decimal(1000) / 3}`
were refused. 0.5.0 answered them.

**Cause.** Filters shared the rule that a stored value converts without loss.

**Fix.** A node puts such a bound between two keys. Python rounds down for `$gt` and `$lte`, and up for `$gte` and `$lt`,
which is equivalent. Equality is still refused.

**Cost.** None.

**Test.** `test_range_bound_may_lie_between_two_stored_values`.
