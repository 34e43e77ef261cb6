# On separate machines, against 0.2.0

## The question for the first set

One machine of 32 cores cannot compute the full `lab` twice, and its delays do not grow with the packets. The timetable, the controller, the clients' UDP and `--copies auto`
were all designed from models of ordinary machines, and the controller's simulated gain did not show on one real machine.
Which of them gain at full size, and what limits `lab`, `burst`, `tight`, `lab --plastic` and the three anatomies now?

That takes 35 nodes of 8 cores, since two copies of `lab --plastic` need as many threads, and one machine for the rover and the reader.
