# A corrected address never reaches the nodes

- **Found by** a model, as tester `limits`.
- **How it showed.** After one `cluster up` with a wrong port, nothing was ever copied to the new node, and a drain stood still.
- **Cause.** A node kept the first address that it had heard for a name.
- **Fix.** `cluster up` names the nodes that answer it, and a node takes their addresses, for those that it knows only from commands. Its own file may rightly have other addresses than the desk's. A move onto another node's machine needs a restart, which the node logs.
- **Cost.** One more field in `Peers`, and two more rounds in `cluster up`.
- **Tests.** `limits/corrected_address_never_reaches_the_nodes`.
