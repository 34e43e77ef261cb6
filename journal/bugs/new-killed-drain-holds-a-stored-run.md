# A killed drain makes a finished run count as running

- **Found by** a model, as tester `t-fixloss`.
- **How it showed.** After `kill -9` during the move of a seat, `cluster runs` said "running", and the next drain waited for a minute. The fix of 13.2 had brought that.
- **Cause.** The nodes kept the run for the command for 60 s, as they do for any founding.
- **Fix.** For the move of a seat they keep it for only 2 s after the command's connection has ended. A command that lives on takes them out again.
- **Test.** `BusyDisk.OnlyALeaveThatLapsesEndsSoonAfterItsCommand`.
- **Cost.** A field in a message.
