# `export events --follow` names the wrong node

- **Found by** a model, as tester `record`.
- **How it showed.** After a machine was added, it put modules on an idle node, or failed.
- **Cause.** It took the list of nodes once, and the log numbers newcomers as they join.
- **Fix.** It asks for the list again when a move has a number that it does not know.
- **Test.** `events_follower_names_the_wrong_node`.
- **Cost.** One more connection for each newcomer.
