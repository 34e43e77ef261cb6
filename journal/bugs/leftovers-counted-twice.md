# Leftovers were counted as two events

`region --plastic` reported 65,500 more events than under 7f0c310, with the same spikes and digest. The single-precision kernel counts all of its synapses, and those that it left were counted again when they were sent.
The count is in no digest, so the pinned ones missed it. `AtAllRates.CountsEachEventOnce` now compares each rule's count with that of a rule that leaves none. No release had this fault.
