#!/usr/bin/env bash
# Searches every state of input_log.pml within several bounds, and checks that each planted fault is found.
set -euo pipefail

model=$(realpath "$(dirname "$0")/input_log.pml")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# search holds|fails BALLOTS ENTRIES CHANGE LOSSES [FLAG...]
search() {
  cd "$(mktemp -d -p "$work")"
  local flags=("${@:6}")
  spin -DBALLOTS="$2" -DENTRIES="$3" -DCHANGE="$4" -DLOSSES="$5" "${flags[@]/#/-D}" -a "$model"
  gcc -O1 -w -DSAFETY -DNOREDUCE -DNOFAIR -o pan pan.c
  ./pan -n -w24 > report || true
  local found=unfinished
  if grep -q 'assertion violated' report; then
    found=fails
  elif grep -q 'errors: 0' report && ! grep -qE 'not completed|too small' report; then
    found=holds
  fi
  echo "ballots $2, entries $3, change $4, losses $5${6:+, ${flags[*]}}: $found," \
    "$(awk '/states, stored/ { print $1 }' report) states"
  [[ $found == "$1" ]] || { cat report; echo "expected: $1" >&2; return 1; }
}
export -f search
export model work

xargs -P "$(nproc)" -L 1 bash -euo pipefail -c 'search "$@"' search <<'SEARCHES'
holds 2 2 1 1
holds 3 2 1 1 START_CHANGED
holds 3 1 0 2
fails 3 2 1 1 START_CHANGED ADMIT_IN_ENDING_EPOCH
holds 2 2 0 2
fails 2 1 0 1 AMNESIAC_VOTES
fails 2 1 0 1 ADMIT_LATER_INCARNATION
fails 2 1 0 1 CAMPAIGN_OUTLIVES_PROMISE
fails 2 2 1 2 ANY_TWO_CHANGE_MEMBERS
holds 2 2 1 1 VOUCH
fails 2 2 1 0 VOUCH ANY_CHANGE_WILL_DO
fails 2 2 1 1 VOUCH VOUCH_FOR_STALE_DISK
holds 2 1 1 1 SUPPORT
fails 2 1 0 1 SUPPORT OUTBID_MEMBER_SUPPORTS
SEARCHES
