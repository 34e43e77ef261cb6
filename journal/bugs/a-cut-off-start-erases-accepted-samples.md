# A command that is cut off at its start erased accepted input

- **Found by** a model, as testers `w-final` and `x-last`.
- **How it showed.** A `run` was cut off just after it had sent its setup. The run began and accepted samples or an intervention, but saved no tick, and was stopped or lost its nodes before the link returned. The command then erased it. 0.3.0 does so too.
- **Cause.** `withdraw_from_nodes` kept a run only if it was live or had saved a tick.
- **Fix.** It keeps one of which any log has an entry, as the command does when it hears of one in time.
- **Failed try.** Asking for a sealed tick missed interventions, which are accepted without one.
- **Tests.** `cut_off_command_erases_accepted_samples_before_the_first_save` and `cut_off_command_erases_an_accepted_intervention`.
- **Cost.** A run that began and took no input now keeps its folder too.
