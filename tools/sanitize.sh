#!/usr/bin/env bash
# sanitize.sh address|thread FOLDER: builds everything there with that sanitizer, and runs the tests.
set -euo pipefail
cd "$(dirname "$0")/.."

jobs=${JOBS:-$(nproc)}
build=$(realpath -m "$2")
case $1 in
  address) sanitizers=address,undefined slowdown=2 ;;
  thread) sanitizers=thread slowdown=5 ;;
esac
[[ -f $build/build.ninja ]] || cmake -S . -B "$build" -G Ninja -DMYELIN_SANITIZE="$sanitizers"
cmake --build "$build" --parallel "$jobs"

# A run outlives a node that a sanitizer ends, and its test would pass. So every report goes to a file.
reports=$build/reports
rm -rf "$reports"
mkdir "$reports"
export {ASAN,UBSAN,TSAN}_OPTIONS="log_path=$reports/report:print_stacktrace=1"

status=0
ctest --test-dir "$build" --parallel "$jobs" --timeout 3000 --output-on-failure || status=1
MYELIN=$build/myelin MYELIN_SLOWDOWN=$slowdown env --default-signal=INT,HUP \
  .venv/bin/pytest --numprocesses $(((jobs + 7) / 8)) --timeout $((600 * slowdown)) tests/system tests/faults || status=1
if [[ -n $(ls "$reports") ]]; then
  tail --verbose --lines +1 "$reports"/*
  status=1
fi
exit $status
