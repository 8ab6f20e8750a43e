#!/usr/bin/env bash
# python/bundle_client.sh OUTPUT_DIRECTORY
#
# Compiles the C++ client, and copies it to OUTPUT_DIRECTORY with all of its libraries but glibc.
# Their file names and symbols get a prefix, because a Python process may have loaded other versions
# of libstdc++, OpenSSL, Abseil and Protobuf.
set -euo pipefail

repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
mkdir -p "$1"
output_directory=$(realpath "$1")
if [[ -v FLASHVEC_BINARY ]]; then
  build_directory=$(realpath "$(dirname "$FLASHVEC_BINARY")/..")
  cmake --build "$build_directory" --target flashvec_client_shared
else
  # Outside of `./run exec`.
  cd "$repository"
  FLASHVEC_PRESET=release ./run build flashvec_client_shared
  source scripts/environment.sh
  build_directory=$PWD/out/release
fi
client_library=$build_directory/src/client/libflashvec_client.so
environment=$(realpath "$CMAKE_PREFIX_PATH")

cd "$output_directory"
rm -f libflashvec_client.so flashvec-*
cp -L "$client_library" .
replacements=()
while read -r name path; do
  if [[ $(realpath "$path") == "$environment"/* ]]; then
    cp -L "$path" "flashvec-$name"
    replacements+=(--replace-needed "$name" "flashvec-$name")
  fi
done < <(ldd "$client_library" | awk '$2 == "=>" { print $1, $3 }')

symbol_map=$(mktemp)
trap 'rm "$symbol_map"' EXIT
# Symbols of type A are the names of versions.
nm --dynamic --defined-only --without-symbol-versions flashvec-* |
  awk 'NF == 3 && $2 != "A" { print $3, "flashvec_" $3 }' | sort --unique >"$symbol_map"
for library in libflashvec_client.so flashvec-*; do
  strip "$library"
  patchelf --rename-dynamic-symbols "$symbol_map" "$library"
  patchelf "${replacements[@]}" "$library"
  patchelf --set-soname "$library" "$library"
  patchelf --force-rpath --set-rpath '$ORIGIN' "$library"
done
python "$repository/scripts/collect_licenses.py" "$environment" ..
