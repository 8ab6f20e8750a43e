#!/usr/bin/env bash
# scripts/lint.sh BUILD_DIRECTORY   Checks the format and runs the linters.
# scripts/lint.sh --fix             Rewrites the files in the project's format.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

mapfile -t formatted_files < <(find src proto tests examples -type f \
  \( -name '*.cc' -o -name '*.h' -o -name '*.proto' \))

if [[ $1 == --fix ]]; then
  clang-format -i "${formatted_files[@]}"
  ruff format
  exit
fi

clang-format --dry-run --Werror "${formatted_files[@]}"
ruff format --check
ruff check
python python/generate_stubs.py
mypy

# clang-tidy reads GCC's compile commands, which leave the environment's paths implicit.
sysroot=$(g++ -print-sysroot)
run-clang-tidy -quiet -hide-progress -p "$1" -j "$(nproc)" \
  -extra-arg="--target=$(g++ -dumpmachine)" -extra-arg="--gcc-toolchain=$CMAKE_PREFIX_PATH" \
  -extra-arg="--sysroot=$sysroot" -extra-arg="-idirafter$CMAKE_PREFIX_PATH/include" \
  -extra-arg=-w "^$PWD/src/" 2>&1 | sed '/^[0-9]* warnings\? generated\.$/d; /^$/d'
