# `cluster down` leaves paused nodes, and exits with 0

- **Found by** a model, as tester `admitted`.
- **How it showed.** The nodes were paused, and their data folder swapped for a linked copy. They served again once woken.
- **Cause.** A silent node is found by the lock on its log. Through a link that lock is ignored, since it may be another cluster's.
- **Fix.** After ending what it finds, the stop looks whether anything still listens on a silent node's address, and fails if so. That also covers a folder that was moved away.
- **Test.** `cluster_down_leaves_paused_nodes`.
- **Cost.** It also fails if another program has the port.
