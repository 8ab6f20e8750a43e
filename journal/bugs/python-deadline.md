# Python returned answers after the timeout

## Problem

With `$nin` of 4,000 values and a timeout of 20 ms, 82 of 93 answers were late. The deadline started in the C++ client,
after Python had created a dict and a message for each value. Nothing checked it again when the calling thread or task
resumed.

## Decision

`search` reads the clock first, sends the remaining time, and checks the deadline as its last statement. Integer
columns become an array in one call, and are written as varints of a fixed 10 bytes, which NumPy can do for all values at
once. Strings are joined with a cached prefix for each length. Protobuf parses those bytes, so the request is canonical.

Encoding time in ms, as the minimum of 100 calls. The ranges are over three alternating runs on a busy machine.

| Argument | Before | After |
| --- | --- | --- |
| `$nin`, list of 4,000 integers | 3.9-6.7 | 0.40-0.60 |
| The same as an array | 5.9-9.6 | 0.22-0.41 |
| `$nin`, 4,000 strings | 1.8-3.2 | 0.69-1.06 |
| `exclude_ids`, list of 10,000 | 1.8-3.3 | 0.53-0.55 |
| The same as a pandas Series | 2.4-4.3 | 0.04-0.05 |

With the list of integers and a timeout of 4 ms, the old client returned 255 late answers in 450 calls. The new one
returned 78 answers and refused the other calls. The caller's own clock still showed 7 of the 78 as late: time passes, and a thread can be
descheduled, between the last check and the caller's next statement.

## Other options

| Option | Result |
| --- | --- |
| `values.add(string_value=...)` for each string | 1.34 ms for 4,000, against 0.61 ms for the joined bytes |
| Build a `Filter`, and pass it to the request's constructor | 0.84-1.17 ms for the list of integers. The copy and `ByteSize` each walk all values again |
| `np.array(values, np.int64)` | 0.13 ms against 0.10 ms for `array.array`, which also never wraps a value around |
| Packed value fields in `FilterCondition` | Not built. They would also save the node's parsing, but a node of 0.4.0 refuses unknown fields |

A first version checked the deadline while the request message was still referenced, so freeing its 4,000 values came
after the check. It had 34 late answers among 225.
