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
@@TSAN@@

`race:grpc` would have been one line, but it matches any frame of either stack, and so hides every race
in a request handler. `called_from_lib` ignores only the library's own calls to `malloc` and `memcpy`.

Cluster tests survive the death of a process by design, so a report would not fail them.
`scripts/sanitize.sh` sends all reports to files and fails if there is one.

## Findings

@@FIND@@
