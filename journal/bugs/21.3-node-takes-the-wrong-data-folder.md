# 21.3 A node took the wrong data folder

- **Found by** a model, as tester `admitted`.
- **How it showed.** With `--data link/../data` it started as an empty disk.
- **Cause.** The `..` was taken out of the text, and the link not followed.
- **Fix.** A path with `..` is resolved on the disk.
- **Test.** `node_takes_the_wrong_data_folder`.
- **Cost.** None.
