# Joined strips changed a list's order, and a fine step crashed

Plastic synapses were first written straight into their joined strips. A list of several bundles is listed bundle by bundle, so its order, and with it a checkpoint's bytes, depended on the threads.
No test had such a list over several strips. It was found by reading, after a benchmark at 0.1 ms crashed in the same lines: there a redrawn bundle's table has narrower strips than the plastic synapses, and was read as if it had theirs.

Synapses are now laid out by the narrow strips, and only the table is joined. `JoinedStrips.LeaveTheStateAsItIs` has both cases. No release had either fault.
