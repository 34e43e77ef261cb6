# After an outage the brain gets the drive that the rover undid

- **Found by** a model, as tester `scripts`, in the fix for the rover's path.
- **How it showed.** In 5 of 30 runs the log had 1,600 samples of the old drive while the path showed the new. After any stop, `report` had a gap of about 20 ticks that the log had not.
- **Cause.** The old connection offered its pending samples again under the new clock, before the rover closed it. The rover also counted a sample whose answer it never heard as a gap.
- **Fix.** The paced rover's senders keep to one clock. `report` takes the accepted samples and the gaps from the log.
- **Test.** `Sending.OneThatKeepsToOneClockOffersNothingUnderTheNext`; `test_the_rovers_time_does_not_run_backwards_after_a_crash` now wants the log's exact gap.
