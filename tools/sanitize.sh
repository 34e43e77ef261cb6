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

# A sanitizer's runtime needs more of the machine than the released program does, and the resets need the Python package.
run_pytest() {
  MYELIN=$build/myelin env --default-signal=INT,HUP .venv/bin/pytest --timeout $((600 * slowdown)) \
    --ignore tests/system/test_linkage.py --ignore tests/faults/test_reset_faults.py "$@"
}

# fault_tests_on_slow_clock DIVISOR OPTION...
fault_tests_on_slow_clock() {
  MYELIN_CLOCK_DIVISOR=$1 LD_PRELOAD=$build/tests/libslow_clock.so run_pytest tests/faults "${@:2}"
}

status=0
ctest --test-dir "$build" --parallel "$jobs" --timeout 3000 --output-on-failure || status=1
if [[ $1 == address ]]; then
  MYELIN_SLOWDOWN=$slowdown run_pytest --numprocesses $(((jobs + 7) / 8)) tests/system tests/faults || status=1
else
  MYELIN_SLOWDOWN=$slowdown run_pytest --numprocesses $(((jobs + 3) / 4)) --dist worksteal tests/system || status=1
  # The tests of a whole brain take by far the longest, so they run beside the others.
  fault_tests_on_slow_clock 16 -m whole_brain >"$build/whole-brain.log" &
  fault_tests_on_slow_clock 6 -m 'not whole_brain' --numprocesses $(((jobs + 2) / 3)) --dist worksteal || status=1
  wait $! || status=1
  cat "$build/whole-brain.log"
fi
if [[ -n $(ls "$reports") ]]; then
  tail --verbose --lines +1 "$reports"/*
  status=1
fi
exit $status
