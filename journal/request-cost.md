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

`benchmarks.large_requests`: one node with one thread, and 1,800 plain queries with a timeout of 20 ms in 6 s, so one miss is 0.06%. The
cluster and both clients shared four cores of a machine with a load average of up to 200. Each figure is one run. The kernel counts the slice in
ticks of 4 ms. The indexes were built before the change, which left the id indexes of the widest rows in the store.

| Large request | Missed before | After | Longest slice before, ms | After | Its own ms before | After |
| --- | --- | --- | --- | --- | --- | --- |
| None | 0.00% | 0.83% | 1 | 1 |  |  |
| k = 100,000 | 5.11% | 0.00% | 23 | 4 | 15 | 18 |
| The same with 100,000 exclusions | 0.00% | 0.00% | 8 | 5 | 62 | 68 |
| The same with a filter | 45.50% | 0.00% | 42 | 8 | 38 | 44 |
| The same with a cap of 1 | 7.28% | 0.00% | 186 | 3 | 1621 | 1520 |
| 32 vectors, k = 3,000, `k_per_vector` 1,000 | 2.61% | 0.00% | 19 | 7 | 19 | 22 |
| The same with a timeout of 20 ms | 57.17% | 0.44% | 23 | 8 | 20 | 20 |
| 32 vectors, k = 100,000 | 36.78% | 0.00% | 182 | 6 | 785 | 855 |
| 32 similar vectors, both at 100,000 | 99.39% | 0.00% | 917 | 8 | 1879 | 1901 |
| 32 vectors, both at 100,000, in 250 ms | 97.28% | 0.28% | 302 | 8 | Timeout | Timeout or refusal |
| 32 vectors, both at 50,000 written rows | 76.28% | 0.06% | 570 | 6 | 2569 | 2819 |
| An answer of 15 MiB | 17.00% | 0.00% | 89 | 9 | 290 | 298 |
| An answer of 107 MiB, refused | 96.94% | 0.00% | 797 | 15 | 584 | 550 |
| 32,000 candidates of 11 KB | 85.56% | 0.00% | 1482 | 9 | 1423 | 1685 |
| An answer of 15 MiB over HTTP | 14.89% | 0.00% | 88 | 9 | 343 | 287 |
| `get` of 10,000 rows | 0.00% | 0.11% | 7 | 5 | 31 | 34 |
| The same with 11 KB each, from the store | 3.89% | 0.06% | 17 | 8 | 6121 | 6526 |
| The same with 300 dimensions, from the store | 0.00% | 0.00% | 7 | 5 | 61 | 37 |
| The same of written rows | 0.00% | 0.06% | 8 | 6 | 11 | 10 |
| An upsert of 61 MiB | 2.67% | 0.28% | 55 | 3 | 861 | 668 |
| An upsert of 10,000 rows of 300 dimensions as JSON | 1.50% | 0.50% | 51 | 7 | 783 | 506 |

The machine itself caused up to 0.83%, as the first row shows; six other runs without a large request had at most 0.07%. The misses of
the searches and lookups with long timeouts came and went between runs. Two kinds recurred, and so **miss the goal**:

- Beside an upsert at the size limit, 0.11% to 0.40% missed in four runs, although the serving thread has no long slice. The cause was not traced.
- A query of 20 ms with a timeout of 20 ms keeps the thread busy at the same priority and with an earlier deadline. Two runs had 0.43% and 0.44%.

On two nodes with a shard each, only the slices were measured: up to 7 ms for 32 vectors, 9 ms for an answer of 15 MiB, and 17 ms for candidates with
4 KB each. A message of up to 16 MiB is still serialized and parsed in one step.

A plain query at k = 100 took 96 to 126 µs of the node's CPU time in three runs, against 103 to 110 in four alternating ones before. An earlier
series had 126 to 136 against 116 to 131, and at k = 2,000 it had 327 to 367 against 328 to 339. These runs cannot exclude a cost of a few percent.

## What failed

- With slices alone, 15% to 20% still missed beside the huge query with a timeout of 250 ms. The first guess was the size of the parts. The slices of 20 ms
  came from seven local bundles, each with its own parts, since they had the size limit of a message. With one bundle the slices fell to 8 ms, and the misses stayed.
  Near its deadline, the query came first with all the work that it could not finish, so the others were refused. A query with over 30 ms of merging now continues as a batch query.
- An independent test found that a slice waited for the reads of a whole batch job, so a `get` of one written row took 5 to 13 s. An idle thread now starts any slice.
- It also found that lookups of attributes made a search on local shards depend on the store. If the id index is there, local scans now keep up to 256 MiB.
