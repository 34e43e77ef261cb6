# Repeated `tsodyks` synapses get each other's weights

- **Found by** a model, as tester `steps`.
- **How it showed.** Two rows that were set to 1 and 3 both acted with 1.
- **Cause.** Each bundle counted a pair's synapses from 0, while the keys count them through the projection.
- **Fix.** A bundle counts through all bundles, and takes its own. A set weight also carries its own sign, which a bundle of zeros lacks.
- **Tests.** `ChangedPair.SetsEachOfItsRepeatedSynapses`, `steps/repeated_tsodyks_synapses_get_each_others_weights`.
