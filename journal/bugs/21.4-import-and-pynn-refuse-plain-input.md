# Import and PyNN refuse ordinary input

- **Found by** models, as testers `files` and `outside`.
- **How it showed.** PyNN's export to a relative folder and NEST's example were refused. One refused `run()` blocked the trial.
- **Cause.** `$BASE_DIR` was joined to its own folder, a `node_sets_file` was read though no set was needed, and the sampling grid was narrowed before the run.
- **Fix.** A relative `$BASE_DIR` that leads nowhere and ends in the folder's name stands for that folder. A missing file of sets is told, and refused only if a name needs it. The grid changes after the run.
- **Test.** Three scripts in `files/` and `outside/`.
- **Cost.** None.
