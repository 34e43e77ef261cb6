# One full disk blocks `run`, `resume` and `stop`

- **Found by** a model, as tester `disks`.
- **How it showed.** All three worked once that node was killed.
- **Cause.** Any node's refusal ended the command.
- **Fix.** A refusal says whether the disk caused it. That node then counts as silent, and a founding begins again without it.
- **Test.** The first two in `test_one_bad_disk.py`.
