# The time of a build and of the tests

## The problem

`make build` took 45 to 60 core-minutes, depending on the machine, and `.ci/run` half an hour. Every change to `model/model.h` or `protocol/messages.h` cost most of a build.
Ninja's log showed 5 to 10 s for nearly every file, however short. The time went into the same headers and the same instantiations, over 400 times.

## The build

`rm -rf build; time make build`, in turn on a quiet machine of 32 cores. Medians of three, with their ranges:

| | core-minutes | seconds |
|---|---|---|
| 7f0c310, a unit for each file | 60.3 (57.9 to 60.7) | 128 (123 to 131) |
| 11d3220, a unit for each target | 14.3 (13.5 to 14.7) | 76 (70 to 78) |

Steps, own cells and the importer then added code. At e5a91d6 one build took 17.6 core-minutes, against 66.7 for 7f0c310 on that same, slower machine.
With the tests and the Python package, the units alone took it from 72 core-minutes to 24, in one run each on another machine.

- **One unit for each target, and not batches.** A new file moves the borders between batches, so two private names that had never met would break someone else's build.
  With whole targets, a clash shows when it is written. About 60 names had to change. The price is that one edit in `client/` recompiles for a minute, where it took 10 s.
  `-DCMAKE_UNITY_BUILD=OFF` gives the old way, and the commands for each file that an editor wants.
- **Two kinds of file stay apart.** Highway includes its kernels once for each instruction set. And the linker's `--wrap` does not see a call within one object file,
  so a function that the simulation replaces would silently stay the real one.
- **Less optimization gained nothing.** I expected `-O0` to halve a developer's build. `client`'s unit took 53 s at `-O0`, 49 at `-Og` and 57 at `-O1`, beside running tests, against 62 at `-O2`.
- Precompiled headers were not tried here. A review had measured them on ten files: 17 s as one unit, and 13 s with a header that takes 22 s to make.

## The tests

pytest was most of the half hour. Its tests add up to 9,600 s but use only 147 core-minutes, since they mostly wait for time-outs. It had a worker for every four cores, from the guess that a test's cluster needs that many.
It now has five for every eight, and ctest, Spin and the linters run beside it, the last two at a lower priority. No test was dropped or shortened.
Before that change, the whole suite passed with 14 workers at a load of 55.

clang-tidy reads the same large units, so its header filter now takes `.cpp` files. Planted faults showed that it still reports in them, except for `misc-unused-alias-decls`, which looks only at a unit's main file and is gone from the list.

`.ci/run` then took 13 minutes in a fresh clone on 32 cores, with Debian's packages already installed and a small build running beside it. pytest took 10 of them, with 220 more tests than before.
At e5a91d6 it took 12 minutes 17 s.

## Not all stages side by side

With 20 tests of real processes beside 16 of `ctest` and 32 jobs of clang-tidy, `.ci/run` took 13 to 16 minutes here. On a slower machine it took 18, and four fault tests failed.
Each of those was traced by itself. But whole runs here under a load of 60 to 150 had two to four failures each, mostly other ones each time, and mostly where a test no longer set up the situation that it means.
A load that depends on which stage happens to run is no part of any test. So the tests in Python now follow the other stages, 12 at a time where 0.2.0 had 8. That gives up the aim of 15 minutes.
`make test PYTEST_JOBS=40` is still a good way to look for races.
