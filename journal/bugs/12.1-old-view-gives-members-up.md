# An old cluster file or folder gave members up

- **Found by** a model, as tester `erasing` and `views`.
- **How it showed:** `stop` exited 0, and most saved ticks were set aside.
- **Cause:** A name that the command lacked counted as retired, and a stop founded in spite of its doubt.
- **Fix:** Nodes tell which peers they have not retired, and keep additions and retirements in `peers`. Commands take in the run's nodes that they had overlooked. A founding in doubt needs each retired node named.
- **Test:** `erasing/stop_with_an_older_cluster_file_*`, `views/stop_without_a_*`, `views/stop_guesses_*`.
- **Cost and limits:** Editing the file alone retires nothing. A reader with an old file may refuse.
