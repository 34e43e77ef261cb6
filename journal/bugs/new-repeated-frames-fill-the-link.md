# A camera's repeats filled the robot's link

- **Found by** a model, as tester `core`.
- **How it showed.** On a healthy cluster a robot sent about 1,000 frames' worth where 300 were needed, and frames that were sent 500 ms early were late behind them. With `deadline = 200`, each frame went out 29 times.
- **Cause.** From 25 ms before its tick until its answer, a sample went to every member again every 25 ms, even to those that had said that they hold it. Of a frame that was not early, they were not even asked.
- **Fix.** In a paced run, members also confirm each large message. One that holds an offer gets it again only once the tick is sealed or the run has ended, and the answer is still missing.
- **Tests.** `test_a_frame_goes_to_each_member_once`, `Sending.AMemberThatHoldsASampleGetsItAgainOnlyOnceItsTickIsSealed`.
- **Cost.** One small answer from each member for each frame.
