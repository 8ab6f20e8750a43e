#!/usr/bin/env bash
# ./run exec scripts/package.sh [OUTPUT_DIRECTORY]
#
# Writes to OUTPUT_DIRECTORY (default dist/) the Python wheel and a relocatable archive with
# flashvec, etcd, the C++ client, their libraries, the public protos, the deployment files and the
# manual. Both need only the glibc of the machine that they run on.
set -euo pipefail

repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
binary=${FLASHVEC_BINARY:-$repository/out/release/bin/flashvec}
build_directory=$(dirname "$binary")/..
environment=$(realpath "$CMAKE_PREFIX_PATH")
mkdir -p "${1:-$repository/dist}"
output_directory=$(realpath "${1:-$repository/dist}")
name=$("$binary" --version | tr ' ' -)-linux-$(uname -m)

staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
root=$staging/$name
mkdir -p "$root"/{bin,lib}

cp "$environment"/bin/{etcd,etcdctl} "$root/bin/"
strip --strip-debug -o "$root/bin/flashvec" "$binary"
# RPATH, unlike RUNPATH, takes precedence over LD_LIBRARY_PATH.
patchelf --force-rpath --set-rpath '$ORIGIN/../lib' "$root/bin/flashvec"
cmake --build "$build_directory" --target flashvec_client_shared >&2
cmake --install "$build_directory" --prefix "$root" --strip >&2
client_library=$(realpath "$root/lib/libflashvec_client.so")
patchelf --force-rpath --set-rpath '$ORIGIN' "$client_library"
# The environment's libraries already find each other through $ORIGIN.
ldd "$binary" | awk '$2 == "=>" { print $3 }' | while read -r library; do
  if [[ $(realpath "$library") == "$environment"/* ]]; then cp -L "$library" "$root/lib/"; fi
done
# A program built by an older compiler must link the C++ runtime that the client needs.
ln -s libstdc++.so.6 "$root/lib/libstdc++.so"
echo 'set_property(TARGET flashvec::client PROPERTY
  INTERFACE_LINK_DIRECTORIES "${CMAKE_CURRENT_LIST_DIR}/../..")' \
  >>"$root/lib/cmake/flashvec/flashvecConfig.cmake"
cp -r "$repository"/{LICENSE,README.md,CHANGELOG.md,docs,journal,deploy,examples} "$root/"
# The manual links to the journal and to these pages.
(cd "$repository" && find benchmarks -name '*.md' -exec cp --parents {} "$root/" \;)
python "$repository/scripts/collect_licenses.py" "$environment" "$root"
tar --create --gzip --owner=0 --group=0 --directory "$staging" \
  --file "$output_directory/$name.tar.gz" "$name"

# A copy keeps setuptools from writing into the checkout.
cp -r "$repository"/{python,proto,scripts} "$staging/"
FLASHVEC_BINARY=$(realpath "$binary") \
  pip wheel --quiet --no-deps --no-build-isolation --wheel-dir "$output_directory" "$staging/python"
ls "$output_directory/$name.tar.gz" "$output_directory"/flashvec-*.whl
