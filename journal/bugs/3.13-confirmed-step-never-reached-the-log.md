# A confirmed step returned though its samples never reached the log

- **Found by** a model, as tester `clients`.
- **How it showed.** The command and nodes of a lock-step run were killed while the robot lived. Its next step returned actuator values, `saved()` and `close()` raised nothing, and after `resume` the log lacked the step.
- **Cause.** `Steps` took "the run ended without an answer" for no loss. The actuator values were there, since the brain computes a sensor's delay ahead.
  The same held for ticks that `send` had supplied, and `saved()` did not wait for an unconfirmed step's answers once the run had ended.
- **Fix.** A confirmed step needs the log's word that every sensor which it closes is sealed to its end, and an answer for everything that was sent for its ticks. Without one it raises, and says that the outcome is unknown.
- **Test.** `test_no_step_is_confirmed_that_the_log_lacks` in `tests/python/test_interruptions.py`.
- **Cost.** None.
