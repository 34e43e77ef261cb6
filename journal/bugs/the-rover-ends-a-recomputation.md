# A finished run with a rover could not be recomputed

- **Found by** a model, as a tester, on the stored runs of all earlier releases. `resume` failed with "the rover keeps dying (exit status 0)", mostly before it had begun to recompute.
- **Cause.** The command stays with a finished run while it recomputes, and kept starting the rover, which saw the run's end and left.
- **Fix.** A resumed run's clients are started only while it is not over. `verify` had said only that no good copy was left, and now names `resume`.
- **Test.** `test_a_finished_run_is_recomputed_as_verify_advises`.
