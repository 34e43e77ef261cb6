# `resume` put both copies of a retired machine's modules in one zone

- **Found by** a model, as a tester.
- **How it showed.** Of six machines in two zones, one was retired and the run resumed. A module was then held twice in one zone, though the other had two sound machines.
- **Cause.** `follow_states` ranked nodes by state, holding, memory and load, and not by zone as the leader does.
- **Fix.** It ranks them again beside its first choice, with the zone after memory and before load.
- **Test.** `Reseating.KeepsTheCopiesInTwoZonesIfTheMemoryAllows`.
- **Cost.** A busier node in the other zone goes before an idle one in the same.
- **Left.** A node that has the state already still goes first, whatever its zone. By reading, nothing parts two sound copies in one zone while their home is away.
