# Layers inside the modules

## Problem

The CMake targets were layered, but their subdirectories were not. With a directory's own files
counted as one node, the include graph had cycles in `index`, `serve`, `build` and `control`. In
each, the root held both the lowest layer (`types.h`, `thread_context.h`) and the highest
(`query_plan.h`, `node.h`), so a reader had no order in which to read the directories.

## Decision

A module's root holds either its basic types or its entry points, and the other files moved to
subdirectories. Forward declarations would have removed the includes but not the dependencies. One
CMake target for each subdirectory would not enforce the order, because all targets share one include
path. `tests/test_source_layout.py` sorts the include graph instead.

| Cycle | Change |
| --- | --- |
| `index` and its subdirectories | The query plan and the probe model moved to `index/query` |
| `encoding` and `scan` | The codec pilot, which encodes and then scans, moved to `index/pilot` |
| `serve` and its subdirectories | A thread's shared state moved to `serve/context`, and its event loop to `serve/threads` |
| `peers` and the thread context | The context owns the connections and the calls use the context, so the calls moved to `serve/calls` |
| `shard` and `hot_spots` | The job that copies a region moved to `shard`, and the group cache to `context` |

## One paced prefetch

The centroid kernel and the list scorer each had their own. The first shared version prefetched two
or three cache lines after one bounds check. It executed 2% fewer routing instructions (Callgrind,
AVX2), which suggested no cost, but it was slower in high dimensions. The cause was not found.

The table gives the time relative to the kernel's own prefetcher, as the range over AVX2, AVX-512 and
all runs. Both kernels ran alternately in one process, on blocks of 48 centroids from DRAM, on a loaded
machine; each figure is a ratio of medians of 3,000 samples. The old kernel against itself gave
0.99-1.00.

| Step | 128 dimensions | 768 dimensions |
| --- | --- | --- |
| Several lines | 0.96-1.00 | 1.02-1.12 |
| One line at a time (chosen) | 0.99-1.00 | 1.00 |

## Unused code

Comparing the libraries' defined symbols with their relocations found functions that only tests
called. One was the native transport's one-way message. Its removal also removed the only kind of
request that did not count against a connection's limit of calls.
