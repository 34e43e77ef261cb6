# A change to a projection lost the pairs in its dendrites

- **Found by** its author, who took it for negligible. A model, as a tester, measured it: with a dendritic delay of 8 ms, setting one synapse every 5 ms cost all the others about a fifth of their potentiation.
- **Cause.** A change brings a row past the target's spikes that have reached its synapses. An input that had passed them but was not yet taken in never met those spikes, and such pairs are the closest.
- **Fix.** When that input is taken in, it alone is paired with them. Its row leaves the kernel for that one visit. No state is added.
- **Test.** `test_setting_one_synapse_costs_the_others_no_pair_in_their_dendrites` compares with a run that has no change. The scalar reference had been written to lose the same pairs.
