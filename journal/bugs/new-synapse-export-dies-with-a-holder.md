# `export synapses` and `fork` fail with one holder's death

- **Found by** a model, as tester `t-core`.
- **How it showed.** They failed if the holder that was sending pages died, though its twin had them all.
- **Cause.** A snapshot's pages were tied to the node that had answered first.
- **Fix.** A page that does not come is asked of the other nodes, and the one that has it is asked for the next.
- **Test.** `synapse_export_dies_with_one_holder`.
- **Cost.** None.
