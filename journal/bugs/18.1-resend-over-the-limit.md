# A robot never recovered from a cut of 20 s

- **Found by** a model, as tester `clocks`.
- **How it showed.** 17,600 samples got no answer and no marker, and the members hung up on the robot again and again.
- **Cause.** A resend was limited in bytes, and 256 KiB of small samples have more values than a node takes in one message.
- **Fix.** A message is also limited in offers, by the nodes' own constant.
- **Test.** `Sending.ManySmallSamplesGoInMessagesThatANodeTakes`, and the case `robot_never_recovers_from_a_20_s_cut`.
- **Cost.** None.
