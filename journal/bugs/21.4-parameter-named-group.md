# `run.set` cannot reach a parameter named `group`

- **Found by** a model, as tester `cells`.
- **How it showed.** A raw `TypeError`. Own parameters named `start`, `duration` or `tau_refrac` were also rounded as times, and `max_step = 0.3333` refused a step of a third.
- **Cause.** The method's own arguments could be given by keyword.
- **Fix.** They are positional, and still taken from the keywords where they are missing. A dictionary reaches a parameter named `neurons`. Only built-in cells have times.
- **Tests.** `cells/set_cannot_reach_a_parameter_named_group`, `Equations.HaveNoParametersThatAreTimes`, `Equations.AllowTheStepThatMaxStepNames`.
