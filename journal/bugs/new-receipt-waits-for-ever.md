# `receipt.result()` waited for ever when no node answered

- **Found by** a model, as tester `connectors`.
- **How it showed.** The same connection's streams raised `RunError` after 60 s, and the receipt still waited after 196.
- **Cause.** It waited on a bare future, and only the session counts silence.
- **Fix.** It waits through the session.
- **Test.** `test_a_receipt_does_not_outwait_the_connections_patience_with_silent_nodes`.
- **Cost.** None.
