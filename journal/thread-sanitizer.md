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
