# Connection files load as other networks

- **Found by** a model, as tester `connectors`.
- **How it showed.** `FromFileConnector` made an empty projection of quoted rows, took pandas' `0,1,2,3` for a synapse, and ignored `# post_id pre_id w d`. Both it and a model's `file` ignored a second header. A saved projection of inhibitory conductances was excitatory in a model.
- **Cause.** Every leading line that began with no digit was a header, and its names were not checked if no row was left. PyNN's inhibitory conductances are positive, and a model's negative.
- **Fix.** One line without numbers is the header, and is always checked. Quotes are read. What may mean two things is refused. `save()` ends such a projection's header with `# inhibitory`, which PyNN's readers skip, and by which a model negates the weights.
- **Tests.** `tests/regressions/test_pynn_networks.py`.
- **Cost.** A file without a header is refused if it begins `0 1 2 3`, or with a comment that may name columns. A first row `0 1` between spaces is too common to refuse, and is warned of. Other backends' files have no mark.
