# One large request beside small ones

## Problem

A node ordered its work by priority only while it read lists. Everything else ran when it came: the loops over a request's vectors,
attributes, lookups, and the JSON of HTTP. The goal is that beside any one valid request, interactive queries miss at most 0.1% more than alone.

## Design

| Work | Rule |
| --- | --- |
| A loop of short steps: vectors, cached lists, parts of a lookup | It yields after 0.4 ms. The next slice is a ticket of the admission queue, so it waits for more urgent work unless the thread is idle |
| One long step: starting a plan, selection, merging, attributes | It runs on a helper thread above an estimated 2 ms. The estimate is the sum over all vectors, and stays for the later merges. Interactive steps above 30 ms have their own queue |
| Scans of several vectors | Four parts of a measured 0.4 ms are in flight, since a poll of the drives scans all lists that have arrived. Parts of a fixed 1 MB still took 5 ms on short codes |
| Cancellation | It waits for the running computations in their queues, instead of blocking the thread in a destructor. A timer answers the client at the deadline meanwhile |
| Reads of the id index from the store | Each priority has its own threads, and 128 reads in flight for each serving thread. They hold no ticket, or a slow store would look like an overload |
| HTTP | Writes, other requests, interactive responses and batch responses each have a pool. The timeout counts from the end of the body |
| A request of many megabytes | Its buffer is allocated once, and passed to the write service without a copy |

| Option that was not built | Reason |
| --- | --- |
| Serving threads of low priority for large requests | The kernel would find every long step. But a request's size is known only after planning, their reads would compete with interactive ones at the drives, and each needs its own connections |
| A lower priority for the helper threads | Every query with a timeout above 250 ms is a batch query, and would starve on a shared machine |
| One ticket for the whole cost of a `get` | The cost of a written row is a hundredth of a page's, so 256 calls that finish in seconds would have been refused |

## Attributes

A scan returns the attributes of all its candidates. With 32 vectors or many exclusions, those can be thousands for each row of the answer.

| Option | Assessment |
| --- | --- |
| Return dictionary codes, and decode only the answer | Smaller by up to 100 times, but still unbounded, and a second format of the response during an upgrade |
| Split the bundles by the largest possible tuple | One list attribute may have 65 KB, so ordinary requests would lose their shared reads. It is used for group keys only |
| **Stop a scan at 16 MiB of tuples, repeat the query without them, and look up the rows of the answer** | No change of the protocol, and only requests that failed before on a sharded index pay for it |

An answer is limited to 16 MiB on every interface, since any query may be forwarded in one message. The limit is checked while the rows are appended.

## Result

`benchmarks.large_requests` before the change, on one node with one thread:

| Case | Missed | Median ms | p99 ms | Longest slice, ms | Large requests | Their ms |
| --- | --- | --- | --- | --- | --- | --- |
| alone | 0.00% | 0.9 | 3.0 | 1 | 60 OK | 100 |
| k | 5.11% | 8.8 | inf | 23 | 378 OK | 15 |
| exclusions | 0.00% | 0.9 | 8.9 | 8 | 96 OK | 62 |
| filter | 45.50% | 18.3 | inf | 42 | 157 OK | 38 |
| cap | 7.28% | 0.6 | inf | 186 | 4 OK | 1621 |
| vectors | 2.61% | 10.4 | inf | 19 | 312 OK | 19 |
| vectors-k | 36.78% | 0.9 | inf | 182 | 8 OK | 785 |
| union | 99.39% | inf | inf | 917 | 4 OK | 1879 |
| union-timeout | 97.28% | inf | inf | 302 | 18 DEADLINE_EXCEEDED, 13 RESOURCE_EXHAUSTED | 246 |
| written | 76.28% | inf | inf | 570 | 3 OK | 2569 |
| answer | 17.00% | 0.7 | inf | 89 | 21 OK | 290 |
| oversized-answer | 96.94% | inf | inf | 797 | 10 RESOURCE_EXHAUSTED | 584 |
| candidates | 85.56% | inf | inf | 1482 | 5 OK | 1423 |
| get | 0.00% | 0.9 | 2.8 | 7 | 180 OK | 31 |
| get-attributes | 3.89% | 1.3 | inf | 17 | 1 OK | 6121 |
| get-store | 0.00% | 1.2 | 5.3 | 7 | 97 OK | 61 |
| get-written | 0.00% | 0.9 | 4.1 | 8 | 548 OK | 11 |
| http-answer | 14.89% | 1.1 | inf | 88 | 18 OK | 343 |
| http-upsert | 1.50% | 1.2 | inf | 51 | 2 OK | 783 |
| upsert | 2.67% | 1.2 | inf | 55 | 3 OK | 861 |
