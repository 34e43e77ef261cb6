#!/bin/sh
#SBATCH --nodes=3
#SBATCH --nodelist=rack[1-3]
#SBATCH --exclusive
#SBATCH --time=30
# Otherwise Slurm ends the job when one machine fails, and starts it again into the used folders.
#SBATCH --no-kill
#SBATCH --no-requeue
# Warns this script 300 s before the time limit. Gathering the record must fit in that.
#SBATCH --signal=B:USR1@300
#
# Slurm runs this script on the first machine, and still ends the job if that one fails. To outlive any of
# them, run it on the login machine, with a limit of its own:
#   salloc --no-kill --exclusive --nodelist='rack[1-3]' --time=30 timeout --foreground 25m sh slurm.sbatch
set -u
run="runs/$SLURM_JOB_ID"

# In the background, because a shell handles no signal while it waits for a command in the foreground.
myelin run brain.toml --out "$run" --ticks 60000 --cluster slurm.toml &
running=$!
trap 'kill "$running" 2>/dev/null' USR1 TERM INT
until wait "$running"; status=$?; ! kill -0 "$running" 2>/dev/null; do :; done
trap : USR1 TERM INT

# The record is on the machines' own disks, which go with the allocation, so it is kept however the run ended.
gather() {
  myelin gather "$run" --out "results/$SLURM_JOB_ID"
}
if [ -e "$run/run.json" ] && ! gather; then
  myelin cluster up slurm.toml
  # A machine that does not come up now goes with the allocation, so there is nothing to wait for.
  gone=$(myelin cluster status slurm.toml | awk -F ': ' 'NF > 1 && $2 !~ /^up/ { print "--without", $1 }')
  myelin stop "$run" || myelin stop "$run" $gone
  gather || status=1
fi

# This fails for a machine that is gone, which is no failure of the job.
myelin cluster down slurm.toml
exit "$status"
