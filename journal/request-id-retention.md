# How long request ids are remembered

**Problem.** The history was bounded by count, while retries are bounded by time. One Python client sent 262,144 calls in under a minute, after
which a repetition [revived a deleted row](bugs/forgotten-request-id.md).

| Option | Verdict |
| --- | --- |
| A larger count | Any count is too small at some rate, and the segment at a multiple of 2^n holds 2^n entries, which every node receives. Rejected |
| A sequence number for each client, as in Kafka | HTTP and plain gRPC callers have no session, and the command line has a new process for each retry. Rejected |
| The latest time inside any forgotten id as the bound | It needs no clock, but one client with a clock in the future would make the leader refuse all others. Rejected |
| A minimum age beside the minimum count, and a time in generated ids | Adopted |

An entry has its commit time. It is forgotten when it is 15 minutes old and 262,144 later ones exist. A segment holds at most 262,144 earlier entries
and points to the preceding ones, so its size does not follow the rate. At 16,777,216 entries the leader refuses new calls, which bounds its memory at
about 1.2 GB for an index and permits 18,600 calls/s. These figures are computed from the entry's size.

Segments record the time of the newest forgotten entry. An unknown generated id is refused unless it is 5 minutes younger than that. A client's clock
may thus be 5 minutes ahead without a repeated write, and 10 minutes behind without a false refusal. An index that has forgotten nothing refuses no id.

The command line derives the ids of a file's later calls from one id, and a load can take hours. Those ids therefore have no age.

Commands already kept evicted ids in etcd for 10 minutes. They now use the same 15 minutes and the same check, also for `drain` and `remove-node`. Their
log has no times, so a full log counts as having forgotten everything older than 15 minutes.

**Cost.** A stored entry grows from 24 to 37 bytes, and a call is stored about 10 times.
