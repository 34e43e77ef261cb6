# Idle connections to the view end the run

- **Found by** a model, as tester `stress`.
- **How it showed.** With 1,100 idle connections and a node's death, `run --view` stopped with "Too many open files", and `run.log` lost its lines.
- **Cause.** The view accepted without bound, in the process that restarts the nodes. A node's limits on strangers and clients likewise ignored its limit on open files, which is the first half of 4.3.
- **Fix.** Each such use gets a share of the process's limit: a quarter for the view, an eighth for strangers, half for clients.
- **Test.** `test_idle_connections.py`.
- **Cost.** A crowded view makes further callers wait. A node with a hard limit under 2,048 takes fewer clients.
