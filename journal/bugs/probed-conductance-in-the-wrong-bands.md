# A probed conductance was summed in the wrong bands

- **Found by** reading, before any release had it.
- **Cause.** A probe of a conductance has the step's input summed a second time, for a copy of the module's description. The copy lacked the step. At a fine step a module of 4,096 cells or more has narrower bands,
  so the copy asked the bundles for other strips than it meant. Spikes did not depend on that sum. The only test had one cell.
- **Fix.** The copy has the step.
- **Test.** `BandedSynapses.ShowInAConductanceInEveryBand`.
