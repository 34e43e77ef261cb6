# An inhibitory `TsodyksMarkramSynapse` could take `tau_syn_E`

- **Found by** a model, as tester `clients5`.
- **How it showed.** A projection was made with weight 0 and then `set(weight=-1)`. Where the targets' `tau_syn_E` differed, voltages were 2 mV off.
- **Cause.** The time constant went by the receptor type, which is inferred only when the projection is made.
- **Fix.** It goes by each synapse's sign, as in the model file.
- **Test.** `test_a_depressing_synapse_has_the_time_constant_of_its_sign`.
