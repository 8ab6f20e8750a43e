# Sanitizers and fuzzers with prebuilt libraries

## Problem

gRPC, Protobuf, Abseil and Arrow come from conda-forge without instrumentation. Building them three more
times would take far longer than the project's own build.

## ASan and UBSan

- When Abseil and Protobuf headers detect a sanitizer they change container layouts and poison memory,
  and the prebuilt halves of the same containers do not. `cmake/sanitizer_prelude.h` hides the sanitizer
  from them. The cost is that an overflow within a container's capacity goes unnoticed.
- GCC's null checks make Abseil's hash tables fail to compile, so those three checks are off. The fuzzers
  are built with Clang and keep them.

## TSan

| Suppressions | Reports in `rpc_test` and `catalog_test` |
| --- | --- |
| None | 3,959 |
| `called_from_lib` for gRPC's three libraries | 1,104 |
| Also for Abseil, OpenSSL and c-ares, plus the annotations below | 3, all caused by a suppression for Arrow that was then dropped |

`race:grpc` would have been one line, but it matches any frame of either stack, and so hides every race
in a request handler. `called_from_lib` ignores only the library's own calls to `malloc` and `memcpy`.

Suppressions cannot help with gRPC's callback API, whose inline code is instrumented but whose hand-offs
between threads are not. `cmake/tsan_annotations.cc` interposes `absl::Mutex` and
`grpc_call_start_batch` to report that ordering, which took five test programs from 521 reports to 31, all
in library code. The ordering is coarser than the real one, so it can hide a race between two threads
that both use gRPC.

Cluster tests survive the death of a process by design, so a report would not fail them.
`scripts/sanitize.sh` sends all reports to files and fails if there is one.

## Findings

| Tool | Finding |
| --- | --- |
| `vector_reader_fuzzer` | An `.npy` header with an empty `descr` threw `std::out_of_range` while its error message was formatted |
| TSan | 46 false reports in the load generator, from the prebuilt `absl::BlockingCounter`; it now uses `std::latch` |
| TSan | False reports on buffers reused by Arrow's bundled allocator; the script selects the system allocator |
| TSan | False reports on `arrow::int64()` and `arrow::float64()`, in 12 of 12 new workers that opened Parquet files on several threads. Both are function-local statics, and their disassembly shows the guard's load inside the library. Suppressed by function name |
| TSan | False reports inside Arrow's CSV reader, whose state one of its threads frees after a reference count that the library decrements. Suppressed |
| TSan | One report in gRPC's `GracefulGoaway` was seen once, and its stacks were lost. It did not recur in 80 graceful shutdowns under load, and is not suppressed |
| TSan | False double locks and lock-order inversions, only in processes under libfaketime, which takes `pthread_cond_timedwait` away from TSan. Loading TSan first deadlocks in its allocator. A sanitized binary therefore gets skewed monotonic clocks but a true wall clock |
| ASan, by slowing the node | After an oversized request, gRPC also closes unrelated connections until it has freed the buffers |

In 10 minutes each, without seed corpora, the frame, list, manifest and routing fuzzers ran 1.7, 2.1, 7.0
and 13.3 million inputs and found nothing. After the fix, the file reader fuzzer ran 3.2 million clean.

## The whole cluster suite

At commit aa90922, 216 of the 218 cluster tests passed and 2 were skipped, in 24 minutes under ASan and
UBSan and in 19 under TSan, on a loaded machine. ASan and UBSan reported nothing. TSan's only reports were
those in the CSV reader; the test that reads a trace was then repeated with the suppression, and was clean.
The C++ unit tests were not part of these runs.
