# Small builds beside a large one

## Problem

Builds shared the worker threads equally, but no task is interrupted. Each of a small build's dozens of stages therefore waited for
a long task of a large build to end. In 0.4.0, 1,000 rows took 1.2 s alone and 37 s during another build.

## Options

| Option | Result |
| --- | --- |
| Shares by `--priority` | Built, for builds of similar size. A share does not shorten the wait for a running task |
| Interrupt a task of the large build | Not built: 30 publications a minute would discard most of its work |
| Reserve threads for small builds | Not built: they would be idle during the daily build |
| **Auxiliary threads, which run only beside a build over four times as large** | 0.9 s alone and 1.8 s beside 3M rows, in one run of `benchmarks.control_plane builds` |

[docs/benchmarks.md](../docs/benchmarks.md#control-plane) has 30 publications a minute beside a large build and queries.

**Memory.** An auxiliary thread has no limit of its own, so it takes only builds of up to 32 MiB of vectors. A worker with one
thread had these peak resident sizes for a whole default build of that size, on generated data without attributes:

| Rows | Dimensions | MiB |
| --- | --- | --- |
| 524,288 | 16 | 222 |
| 65,536 | 128 | 290 |
| 8,192 | 1,024 | 275 |

The manual asks for 512 MiB. A large query log or many attributes were not measured, and do not count towards the 32 MiB.

## The rules in detail

These are the rules of release 0.5.0.

Builds get worker threads in proportion to their `--priority`, from 1 to 1,000. The default is 10, also for compactions
and audits, so a build with `--priority 30` gets three threads for each one of theirs. No running task is interrupted.

A small build does not wait for the long tasks of a large one. A worker has one auxiliary thread for every two of its
`worker.threads`. These run builds of up to 32 MiB of float32 vectors while the worker is busy with a build over four
times as large. Allow 512 MiB of memory for each.
