#!/usr/bin/env bash
# Usage: rebuild.sh INDEX BUILD_ARGUMENT...
#
# Reads the revision of INDEX, runs EXPORT_COMMAND, and builds INDEX from that export. The last line
# that the command prints is the export's row count. An export that began before this script must
# follow that with the result of `flashvec get-revision` from its own start.
set -euo pipefail
index=$1
shift
: "${EXPORT_COMMAND:?must be a command that exports the rows and prints their count}"

revision=$(flashvec get-revision "$index")
last_line=$(sh -c "$EXPORT_COMMAND" | tail -n 1)
if [[ ! $last_line =~ ^[[:space:]]*([0-9]+)([[:space:]]+([0-9]+))?[[:space:]]*$ ]]; then
  printf 'the last line of EXPORT_COMMAND is %q; expected ROW_COUNT or ROW_COUNT REVISION\n' \
    "$last_line" >&2
  exit 1
fi
exec flashvec build "$index" --expected-rows "${BASH_REMATCH[1]}" \
  --as-of-revision "${BASH_REMATCH[3]:-$revision}" "$@"
