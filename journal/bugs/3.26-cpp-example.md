# The manual's C++ example had most samples refused, and did not link as described

- **Found by** a model, as tester `receipts`.
- **How it showed.** 3,000 of 5,000 samples were refused. `add_subdirectory` failed at generation.
- **Cause.** Actuator values come several at once, so `run.tick()` named ticks twice. Imported targets were local to the folder, C++20 was not passed on, and one path began at the outermost project.
- **Fix.** The example answers each value's own tick. The build works inside another project, as the manual now shows.
- **Test.** The case in `tests/regressions/`, and `tests/system/test_subproject.py`.
- **Cost.** None.
