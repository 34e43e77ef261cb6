# A module's exports lack a reward that it shares

- **Found by** a model, as a tester of the clients.
- **How it showed.** `export inputs --module` and NWB had none of the samples from which the second module learnt.
- **Cause.** They knew one module for each sensor.
- **Fix.** They also count the modules whose learning it modulates.
- **Test.** `outside/exports_of_a_module_lack_its_reward`.
- **Cost.** None.
