# Comparing archives exceeded a worker's memory

**Found by** an independent tester (a model), as a lead.

**How it showed.** With `--worker-memory-mb 256`, a worker reached 647 MiB on 16 parts of 32 MiB beside their Zstandard copies.

**Cause.** `pin` inspected skipped files on 16 threads under any limit, each with its buffers and its decompressor's window.

**Fix.** It uses one thread for each 256 MiB of the limit, up to 16. The same input takes 104 MiB.

**Cost.** Under a limit of 4 GiB, fewer files are compared at a time.

**Test.** It was deleted when [declared input](../declared-input.md) replaced the comparison.
