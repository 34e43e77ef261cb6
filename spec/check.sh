#!/usr/bin/env bash
# Searches every state of the three models within several bounds, and checks that each planted fault is found.
set -euo pipefail

models=$(realpath "$(dirname "$0")")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# search holds|fails MODEL DEFINITION...
search() {
  cd "$(mktemp -d -p "$work")"
  local flags=("${@:3}")
  spin "${flags[@]/#/-D}" -a "$models/$2.pml"
  gcc -O1 -w -DSAFETY -DNOREDUCE -DNOFAIR -o pan pan.c
  ./pan -n -w24 > report || true
  local found=unfinished
  if grep -q 'assertion violated' report; then
    found=fails
  elif grep -q 'errors: 0' report && ! grep -qE 'not completed|too small' report; then
    found=holds
  fi
  echo "$2 ${flags[*]}: $found," "$(awk '/states, stored/ { print $1 }' report) states"
  [[ $found == "$1" ]] || { cat report; echo "expected: $1" >&2; return 1; }
}
export -f search
export models work

xargs -P "$(nproc)" -L 1 bash -euo pipefail -c 'search "$@"' search <<'SEARCHES'
holds input_log BALLOTS=2 ENTRIES=2 CHANGE=1 LOSSES=1
holds input_log BALLOTS=3 ENTRIES=2 CHANGE=1 LOSSES=1 START_CHANGED
holds input_log BALLOTS=3 ENTRIES=1 CHANGE=0 LOSSES=2
fails input_log BALLOTS=3 ENTRIES=2 CHANGE=1 LOSSES=1 START_CHANGED ADMIT_IN_ENDING_EPOCH
holds input_log BALLOTS=2 ENTRIES=2 CHANGE=0 LOSSES=2
fails input_log BALLOTS=2 ENTRIES=1 CHANGE=0 LOSSES=1 AMNESIAC_VOTES
fails input_log BALLOTS=2 ENTRIES=1 CHANGE=0 LOSSES=1 ADMIT_LATER_INCARNATION
fails input_log BALLOTS=2 ENTRIES=1 CHANGE=0 LOSSES=1 CAMPAIGN_OUTLIVES_PROMISE
fails input_log BALLOTS=2 ENTRIES=2 CHANGE=1 LOSSES=2 ANY_TWO_CHANGE_MEMBERS
holds input_log BALLOTS=2 ENTRIES=1 CHANGE=1 LOSSES=1 SUPPORT
fails input_log BALLOTS=2 ENTRIES=1 CHANGE=0 LOSSES=1 SUPPORT OUTBID_MEMBER_SUPPORTS
holds founding FOUNDINGS=1 ENTRIES=3 LOSSES=1
holds founding FOUNDINGS=1 ENTRIES=2 LOSSES=2
holds founding FOUNDINGS=2 ENTRIES=2 LOSSES=1
fails founding FOUNDINGS=2 ENTRIES=2 LOSSES=1 COPY_VOTES
fails founding FOUNDINGS=1 ENTRIES=2 LOSSES=1 TWO_MEMBERS_SUFFICE
fails founding FOUNDINGS=1 ENTRIES=2 LOSSES=1 NO_MARK
fails founding FOUNDINGS=1 ENTRIES=2 LOSSES=1 FIRST_SEED_WINS
fails founding FOUNDINGS=2 ENTRIES=2 LOSSES=1 REPAIR_ADMITS_IN_DOUBT
fails founding FOUNDINGS=2 ENTRIES=2 LOSSES=1 ADMIT_BEFORE_MARK
fails founding FOUNDINGS=1 ENTRIES=2 LOSSES=1 COPY_OF_FIRST_SEED_COUNTS
fails founding FOUNDINGS=2 ENTRIES=2 LOSSES=1 ONLY_A_LEADER_OVERTAKES
holds reopening
fails reopening TWO_REOPEN
fails reopening UPKEEP_IS_GIVEN
fails reopening FORMER_MEMBERS_FORGOTTEN
fails reopening CHANGE_WHILE_REOPENING
SEARCHES
