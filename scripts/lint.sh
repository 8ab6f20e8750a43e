#!/usr/bin/env bash
# scripts/lint.sh BUILD_DIRECTORY [FILE.cc...]
#   Checks the format and runs the linters. FILE.cc, relative to the repository, restricts
#   clang-tidy, which takes nearly all of the time.
# scripts/lint.sh --fix
#   Rewrites the files in the project's format.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

mapfile -t formatted_files < <(find cmake examples proto src -type f \
  \( -name '*.cc' -o -name '*.h' -o -name '*.proto' \))

if [[ $1 == --fix ]]; then
  clang-format -i "${formatted_files[@]}"
  ruff format
  exit
fi

build_directory=$1
shift
sources=("$@")
(($# > 0)) || mapfile -t sources < <(find examples src -name '*.cc')

clang-format --dry-run --Werror "${formatted_files[@]}"
ruff format --check
ruff check
python python/generate_stubs.py
mypy

# clang-tidy reads GCC's compile commands, which leave the environment's paths implicit, and cannot
# use GCC's precompiled header.
mkdir -p "$build_directory/lint"
sed -E 's/ -include [^ ]*cmake_pch\.hxx//' "$build_directory/compile_commands.json" \
  >"$build_directory/lint/compile_commands.json"
printf '%s\0' "${sources[@]}" |
  xargs --null --max-args=1 --max-procs="$(nproc)" clang-tidy --quiet -p "$build_directory/lint" \
    --extra-arg="--target=$(g++ -dumpmachine)" --extra-arg="--gcc-toolchain=$CMAKE_PREFIX_PATH" \
    --extra-arg="--sysroot=$(g++ -print-sysroot)" \
    --extra-arg="-idirafter$CMAKE_PREFIX_PATH/include" --extra-arg=-w 2>&1 |
  sed '/^[0-9]* warnings\? generated\.$/d'
