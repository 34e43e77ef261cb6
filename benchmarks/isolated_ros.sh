#!/bin/sh
# Runs the Python of `make ros` with a network, shared memory and processes of its own. So ROS discovers no
# robot of the lab, and nothing that the script starts outlives it.
set -eu
python=$(realpath "$(dirname "$0")/..")/.venv-ros/bin/python
exec unshare --map-root-user --net --mount-proc --pid --kill-child \
  sh -c 'ip link set lo up && mount -t tmpfs none /dev/shm && "$@"' sh "$python" "$@"
