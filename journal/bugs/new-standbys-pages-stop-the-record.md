# A standby's pages keep its blocks out

- **Found by** a model, as tester `core`.
- **How it showed.** With `--copies 1` and a learning module, off loopback, the record stood for 3 to 5 s at each checkpoint, and sound standbys were failed in turn.
- **Cause and fix.** As for [old chunks](6.5-copying-old-ticks-stops-the-run.md): pages now have their own connection.
- **Test.** `SlowLink.PagesKeepNoBlockWaiting`.
