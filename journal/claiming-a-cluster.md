# Claiming a cluster

Two commands that started at once each opened some of the nodes. With the nodes' first answers arriving together, the first try on nine nodes [hung](bugs/10.1-two-launches-block-the-cluster.md).
`Open` did two jobs: it took the node, and it stored the run and founded its log. So a command could not take back half a start.

| option | verdict |
|---|---|
| Send `Open` again after a refusal | It ends the hang, but both commands may still fail, or both begin on different members |
| Open the nodes one after another, in one order | A synced write for each node in turn, which is seconds on a large cluster |
| A lock on the first node, or on a majority | Two cluster files may share only one node |
| Claim every node in memory, then open | Chosen. It costs one round trip on connections that are needed anyway |

Only the last was built. A command that meets the claim of a lower run id gives its own up, and asks until the rival has begun or gone. The lowest id never gives way, so one command gets through.
A silent node delays a start by a second. Should it turn out to belong to another run, its refusal still ends the launch, up to the first tick.
