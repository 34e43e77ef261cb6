# With flush-to-zero in the robot's process, `step()` hung

- **Found by** a model, as tester `review`.
- **How it showed.** A denormal among whole numbers was logged as 0, and the client waited for an answer to the original.
- **Cause.** `is_whole` compared floats. Checks of samples, the rounding of times, the model loader and the recomputation of weights also ran in the caller's mode.
- **Fix.** `is_whole` compares bits. `DefaultFloatMode` covers the connection's thread, its calls that take input, and all that the package computes in C++.
- **Test.** `test_the_callers_floating_point_mode_changes_nothing`.
- **Cost.** Two switches of the mode for each such call.
