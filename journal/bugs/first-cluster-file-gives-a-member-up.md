# Nodes with their first cluster file gave an added member up

- **Found by** a model, as tester `t-loss`.
- **How it showed:** Two restarted nodes, one with an old disk, went on without the live third member, and saved its ticks again.
- **Cause:** Nodes kept added peers only in memory, and took a name that they lacked for a retired one.
- **Fix:** `PeerRegister` keeps additions and retirements on disk.
- **Test:** `erasing/nodes_with_their_first_cluster_file_*`.
- **Cost and limits:** A disk that is older than the addition lacks it.
