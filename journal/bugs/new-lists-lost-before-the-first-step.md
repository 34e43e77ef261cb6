# Synapse lists that are lost before the first saved tick are never restored

- **Found by** a model, as tester `t-core`.
- **How it showed.** A lock-step run lost both holders of a module while it waited for its robot. The first step hung.
- **Cause.** The command handed the lists out once, and looked for losses only after a tick was saved.
- **Fix.** Once the run has begun, it also looks at modules with lists, and stores those again.
- **Test.** `lists_lost_before_the_first_step`.
- **Cost.** None.
