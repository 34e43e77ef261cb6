# Import makes another network than BMTK or libsonata read

- **Found by** models, as testers `files` and `outside`.
- **How it showed.** It dropped the outer file's inputs, took a type's weight over an edge's own, read another folder's parameters, made synapses of gap junctions, added pulses up, missed `True`, and shifted pandas' columns, all without a word.
- **Cause.** Whatever the import did not look for was ignored.
- **Fix.** Each is now read as those programs read it, or refused. The readers also note what they ask for, and all else is named. Where NEST and BMTK disagree, the command says which it follows.
- **Test.** Seven scripts in `files/` and `outside/`, and `test_import.py`.
- **Cost.** It prints more lines.
