# The Slurm job leaves the record of a halted run behind

- **Found by** a model, as tester `t-loss`.
- **How it showed.** With one machine gone and another's node crashed, the job gathered nothing, though two disks were sound.
- **Cause.** `stop` needs `--without` for a member that is gone, and the script never gave it.
- **Fix.** If a plain `stop` fails, the script gives up the machines that do not come up, since the allocation is about to end.
- **Test.** `slurm_job_leaves_a_halted_runs_record_behind`, with a shell script in place of `srun`.
- **Cost.** None.
