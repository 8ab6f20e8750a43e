#!/usr/bin/env bash
# FLASHVEC_PRESET=asan|tsan ./run exec scripts/sanitize.sh [COMMAND...]
#
# Runs COMMAND, by default all unit and cluster tests, and fails if any process reports a finding.
# The reports go to files, because a cluster test can pass although one of its processes died.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

preset=${FLASHVEC_PRESET:?must be asan or tsan}
report_directory=$PWD/out/$preset/reports
rm -rf "$report_directory"
mkdir -p "$report_directory"

export FLASHVEC_BINARY=$PWD/out/$preset/bin/flashvec
# The sanitizers cannot see the allocations of Arrow's bundled allocators.
export ARROW_DEFAULT_MEMORY_POOL=system
log_option=log_path=$report_directory/report
# Beside ASan, GCC's UBSan writes only to standard error. It therefore aborts, which ASan reports.
export ASAN_OPTIONS="$log_option handle_abort=1"
export UBSAN_OPTIONS="$log_option print_stacktrace=1 abort_on_error=1"
export TSAN_OPTIONS="$log_option suppressions=$PWD/scripts/tsan_suppressions.txt"

exit_code=0
if (($# > 0)); then
  "$@" || exit_code=$?
else
  cmake --build --preset "$preset"
  ctest --test-dir "out/$preset" --output-on-failure || exit_code=$?
  pytest --numprocesses "$((($(nproc) + 7) / 8))" || exit_code=$?
fi

if grep --recursive --no-filename --extended-regexp '^SUMMARY|runtime error' "$report_directory" |
  sort | uniq --count | grep .; then
  echo "The full reports are in $report_directory" >&2
  exit 1
fi
exit $exit_code
