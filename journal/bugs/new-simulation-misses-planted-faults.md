# The simulation's judges missed planted faults

- **Found by** a model, as tester `judges`, which planted faults in the product. No fault of the product itself was behind these.
- **`--commands`** passed a shortened input log, a changed last partial block, skipped blocks, and a `verify` that passed with half the ticks. It compared only whole blocks, counted no entries,
  and took `verify`'s status alone. Now each piece must follow the last, spikes are compared tick by tick, and readers, `gather` and `verify` owe every tick and entry. The plants fail seeds 2, 1, 0 and 0.
- **`check_pruned`** excused a module log by the ticks in it, so a file that was closed too late excused itself ([K47](8.7-module-log-kept-too-long.md)). A paced run has 87aed61's limit again, unless the saved mark trailed
  the copies by a chunk or more when the file had to be closed. With files closed every eighth chunk, seed 236 fails. K47's three seeds pass.
- **"A session looks for another host"** (seeds 9100208, 9100375, 9200161) was the harness: it went on polling a closed session, whose client was gone, while a failed fork withdrew its run. It no longer does.
- **Open.** The new count of entries fails seed 9100229. With one member off, a reader of a finished run ends one entry short of an earlier reader: the `Publish` after the last `Save`.
  No tick is missing, and without that check the seed passes, so the entry does not change. The cause is not traced, and it was not tried on the real programs.
- **Cost.** None to the product.
