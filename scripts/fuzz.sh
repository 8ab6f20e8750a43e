#!/usr/bin/env bash
# ./run exec scripts/fuzz.sh [SECONDS [FUZZER...]]
#
# Builds the libFuzzer targets with ASan and UBSan, and runs them in parallel for SECONDS (default
# 600). Each keeps its corpus, its log and any failing input in out/fuzz/runs/FUZZER.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

seconds=${1:-600}
fuzzers=("${@:2}")
if ((${#fuzzers[@]} == 0)); then
  mapfile -t fuzzers < <(find src -name '*_fuzzer.cc' -exec basename {} .cc \; | sort)
fi

cmake --preset fuzz --log-level=WARNING >&2
cmake --build --preset fuzz --target "${fuzzers[@]}" >&2

process_ids=()
for fuzzer in "${fuzzers[@]}"; do
  directory=out/fuzz/runs/$fuzzer
  mkdir -p "$directory/corpus"
  nice "out/fuzz/bin/$fuzzer" -max_total_time="$seconds" -timeout=30 -malloc_limit_mb=512 \
    -use_value_profile=1 -artifact_prefix="$directory/" "$directory/corpus" &>"$directory/log" &
  process_ids+=($!)
done

exit_code=0
for index in "${!fuzzers[@]}"; do
  log=out/fuzz/runs/${fuzzers[index]}/log
  if wait "${process_ids[index]}"; then
    echo "${fuzzers[index]}: $(tail -n 1 "$log")"
  else
    echo "${fuzzers[index]}: FAILED, see $log"
    exit_code=1
  fi
done
exit $exit_code
