# A node kept the memory of large requests

**Found by** an independent test, as a lead: a node had 3.5 GB resident after large requests were cancelled.

**How it showed.** On 150,000 rows, two bursts of 32 requests with 32 vectors and `k_per_vector` 100,000, most of them cancelled, took a node from 123 to 1,343 MiB
resident. While it was idle, 539 MB remained allocated, against 5 at the start.

**Cause.** Each serving thread pools 64 plans for the sake of their buffers, whatever their size. A scan that failed or was cancelled also returned its scanners
to their pool with all their entries.

**Fix.** The plan of a request with over 50,000 results is freed, and a scan releases its entries however it ends. In three runs, 62 or 63 MB remained allocated.

**Remaining.** The resident size stays at its peak, which was 862 to 1,302 MiB in those runs, and later requests reuse that memory. The `M_TOP_PAD` that gives the heaps
huge pages keeps glibc from unmapping them. `malloc_trim` was rejected: for 1,000 MiB it took 75 to 97 ms in a test program, and it holds the lock of the arena that
a serving thread allocates from.

**Cost.** A large request allocates its buffers again. A plain query has two more comparisons, which were not measured.

**Test.** `test_node_keeps_no_buffers_of_large_requests`.
