# Logged input was hidden

- **Found by** a model, as tester `robots` and as tester `record`.
- **How it showed.** `interventions(0, 10000)` of a stopped run lacked an accepted one for tick 5,000, so a retry acted twice. `export inputs --follow` left out 45 samples at a resume, and exited with status 0.
- **Cause.** Python's reader ended with the run even if `stop` was given. The export had two readers, of which one saw the stop and the other the resume.
- **Fix.** A given `stop` counts. The export finds the end in the entries that it prints from, and looks ahead afresh once it has passed a resume. That was not enough under load: a reader could get the resume's first entry before the status that tells of it, and end there. A follower of the log now waits for that status.
- **Test.** `Reading.AFollowerOfTheLogThatHasAnEntryOfAResumeDoesNotEndWithTheStop`, and the cases `python_hides_logged_input_of_a_stopped_run` and `inputs_follower_ends_with_a_gap_at_a_resume`.
- **Cost.** None.
