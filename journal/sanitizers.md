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
| TSan | The first whole run of the unit tests reported more of the same in `TraceTest`: the CSV reader's file and buffers, released by their last owner. Judged false from the stacks, and suppressed. 226 reports in 450 repetitions became 1 in 1,200, between two of Arrow's threads, which is not suppressed |
| TSan | A rare report in gRPC's `GracefulGoaway`. Both stacks are gRPC's own uses of one string, through the executable's instrumented copy of `std::string`. Judged false, and suppressed |
| TSan | A report on the message of an `absl::Status` that a test shared with a serving thread. The disassembly shows the atomic decrement inside the library, and a tail call to `operator delete`. Suppressed |
| TSan | False double locks and lock-order inversions, only in processes under libfaketime, which takes `pthread_cond_timedwait` away from TSan. Loading TSan first deadlocks in its allocator. See the next section |
| ASan, by slowing the node | After an oversized request, gRPC also closes unrelated connections until it has freed the buffers |

In 10 minutes each, without seed corpora, the frame, list, manifest and routing fuzzers ran 1.7, 2.1, 7.0
and 13.3 million inputs and found nothing. After the fix, the file reader fuzzer ran 3.2 million clean.

## Clock skew under a sanitizer

Sanitized binaries at first ran the clock-skew schedule with a true wall clock, which made the test weaker.
`tests/harness/wall_clock.c` now replaces libfaketime in every build. It is loaded before the sanitizer and
forwards each call to it. It offsets the reads of the wall clock, and the deadlines of condition variables
and of the futexes that gRPC waits on through Abseil. File times are not offset. The test reads both offsets
back from the process: the wall clock's from its log, and the monotonic clock's from `/proc`.

## The whole suite

On 22 to 26 cores of a shared machine, with the unit tests and six cluster tests at a time:

| Commit | Preset | Unit tests | Cluster tests | Minutes | Reports |
| --- | --- | --- | --- | --- | --- |
| 87ae7a6 | ASan, UBSan | 729 passed | 237 passed, **1 failed**, 1 skipped | 17 | 0 |
| 87ae7a6 | TSan | 729 passed | 238 passed, 1 skipped | 19 | 0 |
| ba9706c | ASan, UBSan | 729 passed | 239 passed, 1 skipped | 15 | 0 |
| ba9706c | TSan | 729 passed | 239 passed, 1 skipped | 16 | 0 |
| ccf2f9d, on 8 cores | ASan, UBSan | All passed | 242 passed, 1 skipped | 35 | 0 |
| ccf2f9d, on 12 cores | TSan | All assertions passed | 242 passed, 1 skipped | 49 | **3**, on `GracefulGoaway` and `absl::Status` |

The skipped test builds the C++ example, which links no sanitizer's runtime. LeakSanitizer also wrote "Unable
to get registers from thread" for 11 to 14 processes per run, whose leak check may therefore be incomplete.

The failure was a build that never ended in `test_faults_at_every_point_change_no_list`. The run was a
background job, and its shell exited while the test had a controller and three workers stopped. They died,
as a stopped `sleep` did of `SIGHUP` in the same setup. Twelve instrumented repetitions of that test had three
failures. Two coincided with the exit of their shell too. The third was a fault of the harness: when a takeover
outlasted the paused commit's 3 s deadline, the proxy raised and never resumed the controller. The commit now
goes directly to etcd. With a forced delay of 3.5 s, the old harness fails and the new one passes.

Sanitized binaries once had a command timeout of 3,600 s, and now have the usual 600 s. That was decided from
the tests with large builds, which take at most 188 s under TSan, and overlooked the README's commands. They
are one script, and their test took 600 s and 549 s under TSan, so it will time out on a slower machine.

## Before 0.3.0

Only a part of the suite ran, on a loaded machine.

| Commit | Preset | Tests | Reports |
| --- | --- | --- | --- |
| fb35daa | TSan | The unit tests of `util`, `storage`, `rpc`, `control`, `serve`, `client` and `bench` | 0 |
| fd862f3 | TSan | Those of `rpc`, `serve` and `client`, the `processes` and `catalog` histories, and `test_client_routing.py` until a limit of 20 minutes | 1: the growth of a hash table inside gRPC, through the executable's copy of a template. Judged false, and suppressed |
| abb4493 | ASan, UBSan | The unit tests of `index` and `serve`, and the first three minutes of those two histories | 0 |

Seven fuzzers ran for 150 s each and found nothing, but `-print_coverage` showed that this meant little for two of them:
without a corpus, no input had been a valid home table, or a filter with rows to compare. The first now edits a valid
table, and the second decodes its conditions from lines of text. In another 120 s, the filter, routing, gRPC session and
file reader fuzzers ran 341,000, 1.4 million, 17,000 and 91,000 inputs and found nothing. The session's fuzzer is slow, and
rarely gets as far as a reply. Parquet columns and the JSON of `--filter`, which libraries parse, have no fuzzer.

## With the corrections of 0.4.0

Again only parts of the suite ran, and every test that finished passed.

| Commit | Preset | Tests | Reports |
| --- | --- | --- | --- |
| c2d9792, with the drive and HTTP fixes | TSan | The unit tests of `util`, `storage`, `rpc`, `dispatch`, `catalog` without its simulations, `control`, `serve` and `client`; 70 cluster tests of faults, audits, shutdowns and commands | **[A use after free](bugs/remove-node-uses-freed-log.md)**, in two controllers |
| bf724a5 | ASan, UBSan | The unit tests of `dataset`, `rpc`, `dispatch`, `control`, `serve` and `client`; 123 cluster tests, after which the run of 158 was stopped | 0 |
| 9f96707 | TSan | 26 cluster tests of node replacement, restores, audits and shutdowns, including the removals above | 0 |
| a15ce69 | ASan, UBSan | 36 cluster tests of precise lists, restores, compatibility and ambiguous input | 0 |

## Before 0.5.0

These runs chose the tests of writes, HTTP, requests and discovery, on a machine with a load average of 40 to 220.

| Commit | Preset | Tests | Reports |
| --- | --- | --- | --- |
| 2e71ad9e | TSan | 199 unit tests of `writelog` without its simulation, `serve` and `client`. 173 cluster tests passed, 3 failed, and 15 slow ones were stopped | 0 |
| ac9b6607 | ASan, UBSan | 127 unit tests of `serve`. 146 cluster tests passed; the 2 that use S3 and the tests of `writelog` aborted | **UBSan, in the S3 SDK.** Once, 80 bytes leaked at exit, with only gRPC's frames |
| The same, without that check | ASan, UBSan | 26 unit tests of `writelog`. Of 12 cluster tests of the write log and its faults, including those 2, one failed | 0 |

| Failure | Cause | Result |
| --- | --- | --- |
| UBSan: an invalid `bool` | The SDK leaves two fields of its `ClientConfiguration` uninitialized, and `s3_http_client.cc` copies that struct | The check is off in that file |
| That finding was in no report file | Beside ASan, GCC's UBSan ignores `log_path`. `-static-libubsan` moves ASan's reports to standard error instead | UBSan now aborts, and ASan reports the abort. **Earlier counts of reports, and the second row above, omit any UBSan finding in a process whose death its test survived** |
| TSan: a write to a damaged log gave a plain timeout | Its last retry started just before the deadline, and replaced the cause | The client keeps the earlier error |
| TSan: one compaction of `test_compacted_lists.py` | It exceeded the command timeout of 600 s | Unchanged |
| Both: `test_faults_of_etcd_and_s3` of the write faults | It waits 120 s for a build, a rollback and a compaction. The logs show builds that still progressed, at over 80 s each | Unchanged, so this schedule's history was not checked under a sanitizer |

| Fuzzer | Seconds | Inputs | Seeds |
| --- | --- | --- | --- |
| HTTP requests | 420 | 1.2 million | A JSON body for each method, also chunked |
| Nested filters | 420 | 174,000 | None |
| Log segments and write calls | 420 | 8.9 million | The segments of the frozen cluster |
| The same, with attributes of every type | 360 | 8.0 million | Also a call for each pair of types |

None found anything. The log's fuzzer at first had no float, time or list attribute; with them it covers 1,876 edges instead of 1,358.

## After the changes to admission and failover

ASan and UBSan ran at ba9c2796 on the unit tests of `serve`, `rpc`, `dispatch`, `client` and `writelog`, and on 134 cluster tests of large requests, caps, HTTP, lookups, writes and readiness.
They reported nothing. The run had the lowest priority on a saturated machine. One unit test failed and passed three repetitions, and three cluster tests failed and were not repeated: one on a deadline,
and one because queries were unavailable. The other tests did not run.

TSan later ran the unit tests at the lowest priority, on the code of 40f3984d or shortly after it. Ten of the 14 suites passed without a report. `index`, `catalog` and `build` reached their timeout of 1,800 s, and
their reports were not kept. `control` passed its tests with reports: in a repetition, three were the construction of spdlog's registry, a function-local static of an uninstrumented library, which is
now suppressed. Five were inside Arrow's allocator, which `sanitize.sh` replaces and that repetition did not.
