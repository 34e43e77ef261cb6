# A starved test client sent to a run that had ended

- **Found by** a model, in the whole suite at a load of about 150.
- **How it showed.** Two tests of partitions failed with thousands of unanswered samples, though later ticks had answers.
- **Cause.** The recording client was 20 s behind its plan. It worked through that without a look at the run's end, which its own `tick()` already showed. Those samples got the documented `RunError`, and the later answers came from the test's resume.
- **Fix.** It looks before each sample. The check is unchanged.
- **Test.** `test_partitions.py`.
- **Cost.** None.
