# After their first run, all nodes called each other

- **Found by** a model, as a tester: 29,000 sockets among 150 nodes, and `status` failed.
- **Cause.** One node coordinates the repair of stored runs, and the others take over in turn if it is silent. A node with an empty disk does not coordinate, but its patience ran out all the same.
  When the first run gave every node something, all took over together.
- **Relatives.** A pause of all nodes did the same. And calls went out in the order of the cluster file, over a second, while turns are 0.1 s apart by name, so up to ten nodes could follow a lost coordinator.
- **Fix.** Patience counts only while a node has something and is running. Calls go out in the order of the turns.
- **Test.** `test_idle_clusters.py`. The median of 40 nodes has 16 sockets after the run, and 18 after a pause.
