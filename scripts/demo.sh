#!/usr/bin/env bash
# Starts a local cluster, builds and publishes an index of generated embeddings, sends load, prints
# recall and latency, and stops everything. flashvec must be on PATH.
set -euo pipefail

directory=$(mktemp -d "${TMPDIR:-/var/tmp}/flashvec-demo.XXXXXX")
clean_up() {
  [[ ! -f $directory/cluster/cluster.toml ]] || run_step flashvec cluster down --directory cluster
  rm -rf "$directory"
}
run_step() {
  printf '\n$ %s\n' "$*"
  "$@"
}
cd "$directory"
trap clean_up EXIT

run_step flashvec generate --output items.fbin --count 200000
run_step flashvec generate --output queries.fbin --kind queries --count 1000
run_step flashvec generate --output query_log.fbin --kind queries --first-row 1000 --count 10000
run_step flashvec cluster up --directory cluster --nodes 3
export FLASHVEC_CONFIG=$directory/cluster/cluster.toml
run_step flashvec build items --input items.fbin --metric ip --queries query_log.fbin \
  --k-range 1000:3000 --max-excluded-ids 1000
run_step flashvec bench items --queries queries.fbin -k 1000:3000 --rate 100 --duration-s 10
