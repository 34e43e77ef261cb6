# The fault tests under ThreadSanitizer

## The problem

The fault tests are the only ones in which threads meet crashes and recovery, and they had never run to the end under ThreadSanitizer.
Their runs are paced. An instrumented cluster falls behind the clock, the backlog makes it slower still, and the test never ends.
A profile of `test_pause[follower-4-2]` put 61% of the time in GCC 12's runtime, 21% in the kernel and 8% in our code.

## What was tried

Each row is one run of that test, on a machine whose other cores were busy.

| compiler | runtime | clock | modules | cores | result |
|---|---|---|---|---|---|
| GCC 12 | GCC 12 | true | 3 | 16 | not done after 60 s and 510 core-seconds |
| Clang 19 | Clang 19 | true | 3 | 16 | 17 s, 79 core-seconds |
| Clang 19 | Clang 19 | 1/3 | 3 | 4 | 32 s, 83 core-seconds |
| Clang 19 | Clang 19 | 1/3 | 7 | 4 | 36 s, 98 core-seconds |
| **GCC 12** | **Clang 19** | 1/4 | 7 | 4 | 43 s, 116 core-seconds |

**Compiling with Clang** looked like the whole answer, and was nearly chosen. But two threads that store a 512-bit vector to one address
get no report from it, and do from GCC's object linked with the same runtime. Clang skips accesses of over 16 bytes, so a part of its speed
came from not checking the engine. Hence GCC compiles and Clang links.

**A slower clock** costs little more processor time, since the ticks are the same, and more tests fit side by side. It also let the tests
have their usual seven modules back, and the runs are mostly on time, as real ones are. Even with Clang, the test with all 40 modules ran
at a fifth of real time. With GCC it fell behind at 1/8, and passes at 1/16, in 6 minutes. The others get 1/6, which leaves some room.

The library that slows the clock takes no lock, because ThreadSanitizer would take one for an ordering between threads, and miss races.
As a check of the whole arrangement, the lock was taken out of `Session::receive`: the test failed, with reports from five processes.

## A wrong guess

`recording_client --sensor` burning a core looked like a cause. It does so only once the run is far behind, and needed no change.

## Both sanitizers on 0.4.0

They had about ten cores for 90 minutes, of a machine with a load of 100 to 270. That was too little for `tools/sanitize.sh`, so its
stages were run singly, and cut short. The code was that of 2c7e7884, but for the rows marked †, which had that of b94578e2.

| | tests | passed | ended by a report | out of time | the rest, not run |
|---|---|---|---|---|---|
| thread | units of the 16 libraries that may meet threads | 1,138, and 7 more † | 0 | 0 | about 250 of the engine |
| thread | `tests/system` | 326 | 0 | 1 | about 265 |
| thread | `tests/faults` | 18 | 0 | 0 | 77 |
| address | units other than the engine's, and fuzzers | 1,256 | 1 | 0 | 0 |
| address | the engine's units † | 103 | 0 | 0 | about 550 |
| address | the simulation | 7 | 1 | 1 | about 300 |
| address | `tests/system` | 142 | 8 | 0 | about 445 |

The simulation and the units of `control`, `consensus` and `protocol` did not run under ThreadSanitizer, nor `tests/faults` under AddressSanitizer.
The test of 4,096 modules was ended by hand after 14 minutes, in which the input log kept changing its leader. `sim.cameras` was ended after 15.

| Found | Cause | Now |
|---|---|---|
| A read and a write past an array on the stack, by the fuzzer of equations | `sin` and `cos` work on floats. One vector of doubles makes half a vector of them, and the array had only that much room. | Mended. The fuzzer passes. |
| A signed overflow in `inspect_all`, in nine runs with a learning rule of the user's own | On AVX-512, `SumOfLanes` adds as signed. Only the low 32 bits of the sum are used. | They are now masked first. The runs were not repeated under the sanitizer. |
| Every fault test failed on the slow clock, with disks that "do not answer" | `std::future::wait_for` gives the kernel a deadline through `syscall`, which the slow clock left alone, so each wait ended at once. | Mended. A wait of 0.1 s at 1/6 took 0.003 s, and takes 0.6 s. |
| The fault tests could not be collected | `test_reset_faults.py` needs the Python package. | The script leaves it out. |

**The address build has grown too slow.** At `-O2`, GCC had not finished `cell_kernels.cpp` after 20 core-minutes, against under 3 for
ThreadSanitizer. Nor had it after 12 at `-O1`, or after 7 without UndefinedBehaviorSanitizer. That file was linked without a sanitizer,
so **the kernels of the built-in cells are unchecked**. `synapse_kernels.cpp` and `program_kernels.cpp` took over 10 each. To save time,
much of the rest was compiled at `-O1`, the tests at `-Og`, and the kernels that changed in the † row with AddressSanitizer alone.
