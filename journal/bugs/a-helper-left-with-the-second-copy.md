# A helper was let go with the only second copy of saved ticks

A helper's disk counts for saving. The controller let it go by how far each copy had computed, and never asked what they had synced. If one holder's disk trailed, the ticks that its twin and
the helper had saved were then on one holder. Nobody asks a former holder for its tail, so losing the twin's disk at that moment would have failed the run with "no good copy".

A helper now only stops computing in that case, and the repair lets it go as it does any third holder. Reading the code found this; the simulation's bursts had not.

The same rule never let a helper go while it led, so a drain of its node waited for as long as the overload lasted. A helper that is being drained now goes at once.
