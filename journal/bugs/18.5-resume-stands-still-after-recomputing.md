# 18.5 A resumed run stands still once the rover's module is recomputed

- **Found by** a model, as tester `keeping`.
- **How it showed.** The rover stayed at the first tick that had been missing, for up to minutes.
- **Cause.** It had asked for those ticks in vain many times a second, and each second round doubled its patience, up to 4 s. The node that then loaded the module dropped a request. Any message that was seen half received began the 4 s anew, and the actuator's frames came often enough.
- **Fix.** Only rounds in which a node took too long stretch the patience.
- **Test.** `Reading.RoundsOfPromptAnswersDoNotStretchTheWaitForALostOne`, and `resume_stands_still_after_recomputing_the_rovers_module`.
- **Cost.** None.
