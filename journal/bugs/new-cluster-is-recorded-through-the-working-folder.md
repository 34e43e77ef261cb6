# A run lost its cluster when the folder that it was started in moved

- **Found by** a model, as a tester, whose script is lost. Another found it again from its hint, and the two relatives.
- **How it showed.** After `run --cluster ../cluster.toml` in `monday`, and a move of `monday`, `digest` could not read the key. Nor could any command after the key was renamed and the cluster file said so.
  Python's `replay` took `link/../run` for `run`, which was another run than the command line's.
- **Cause.** `run.json` had `monday/../cluster.toml` and `monday/../cluster.key`, and the key was only ever looked for there. Python's `abspath` drops `link/..` without following the link.
- **Fix.** Each `..` is resolved before these paths are recorded, and again when an earlier release's are read. If the recorded key is gone, the cluster file's is taken.
  Python's `replay`, `stop`, `fork` and PyNN's `out` leave `..` to the system.
- **Test.** `test_recorded_paths.py`.
- **Cost.** None.
- **Left.** `node --data link/../data` also drops `link/..`. Following the link now would start such a node on another folder than it has used so far.
