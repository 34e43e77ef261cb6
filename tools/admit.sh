#!/usr/bin/env bash
# admit.sh PYTEST_ARGUMENT...: runs those tests 50 times beside other load. A failure or a skip ends it.
# JOBS rounds run at once, beside BUSY busy loops.
set -euo pipefail
cd "$(dirname "$0")/.."

if (($# == 0)); then
  echo "usage: $0 PYTEST_ARGUMENT..." >&2
  exit 2
fi
rounds=${ROUNDS:-50}
jobs=${JOBS:-4}
export folder
folder=$(mktemp --directory --tmpdir admit.XXXX)

round() {
  local log=$folder/$1.log
  if env --default-signal=INT,HUP --unset=MAKEFLAGS .venv/bin/pytest --exitfirst -rfEs -p no:cacheprovider \
    --basetemp "$folder/$1" "${@:2}" >"$log" 2>&1 && ! grep --quiet ^SKIPPED "$log"; then
    echo "round $1: $(tail --lines 1 "$log" | tr --delete =)"
    rm -rf "${folder:?}/$1" "$log"
  else
    tail --lines 100 "$log"
    echo "Round $1 did not pass. Trace it before any second try: its output is $log, and its files are beside that."
    exit 255 # xargs starts no more
  fi
}
export -f round

trap 'jobs -p | xargs --no-run-if-empty kill' EXIT
for _ in $(seq "${BUSY:-$jobs}"); do
  while :; do :; done &
done
seq "$rounds" | xargs --max-procs "$jobs" -I ROUND bash -c 'round "$@"' round ROUND "$@"
rmdir "$folder"
echo "passed $rounds of $rounds"
