# 18.4 A command went by the nodes of its start, or by another numbering

- **Found by** a model, as tester `record` and `sharing`.
- **How it showed.** After a power cut a surviving command never resumed a run that a later node led. Under `resume`, a recomputed module went to the wrong node. Both runs stood still.
- **Cause.** The order to resume went only to the first nodes. A client numbers later nodes in its own way, and used those numbers in the folder and in messages.
- **Fix.** The order goes to all members too. The folder's nodes are found by name, and numbers in messages are turned into the run's, also in a plea that a leader hand over.
- **Test.** The two scripts of 18.4, and `AddedNodes.MessagesHaveTheRunsNumbers`.
- **Cost.** None.
