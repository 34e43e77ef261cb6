# Followers stayed in a burst until the run was on time

A follower asked for a checkpoint only if its own module's ticks had each taken over 1.25 ms, which small modules' never do. If it got one that was under 64 ticks ahead, it did not load it, and asked for no other.
Meanwhile its twin was the only sender. The simulation's modules were dear enough for the first rule, and its bounds too wide for the second.

A burst is now told by the run's lateness (`skipping_test.cpp`), and a checkpoint is loaded if the ticks before it cost more than 64 calm ones.
