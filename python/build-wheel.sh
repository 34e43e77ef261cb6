#!/bin/sh
# Usage: build-wheel.sh PYTHON BUILD OUT
# Makes a wheel of a finished build, tagged with the oldest Linux that it runs on.
set -eu

python=$1
build=$(realpath "$2")
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
PATH=$(dirname "$python"):$PATH  # for patchelf

"$python" -m pip wheel --quiet --no-deps --no-build-isolation --wheel-dir "$scratch" "$(dirname "$0")/.." \
  -C cmake.source-dir=python/prebuilt -C build.targets=all -C cmake.define.MYELIN_BUILD="$build"
"$python" -m auditwheel repair --wheel-dir "$3" "$scratch"/*.whl
