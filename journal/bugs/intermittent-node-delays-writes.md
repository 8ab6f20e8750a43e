# A node that pauses repeatedly delays all writes of an index

**Found by** an independent test (a model), in a recorded history. **Open.**

**How it shows.** While one node paused repeatedly, 33 of 367 writes with a timeout of 3 s failed, and none of 371 during one continuous pause. With the default timeout none failed,
and the slowest took 18.1 s. No write was lost.

**Cause,** from the code. The [admission of writes](../write-admission.md) waits for every node that has reported within 3 s.

**Fix.** None was tried, and no test shows it.
