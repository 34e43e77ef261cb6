# Plastic synapses took their sizes from a banded table

Of random models that mix rules, steps and sizes, one crashed in its trial and another's `export synapses` took 6 GB and over a minute. Both had a plastic `fixed_outdegree` projection at a fine step,
with several delays and enough synapses to wait as subrows.

Plastic synapses copy their subrows' sizes from the static bundle's table, by row and strip. A banded table is by source, strip and delay, so they read other subrows' sizes, and memory past the table.
An earlier fix avoided the table only where the strips' widths differ. Banded bundles are now always counted by listing their synapses. No release had this fault.

`BandedSynapses.DeliverTheSameIfTheyArePlastic` holds such a projection with no learning to the static one. Comparing threads or instruction sets cannot be relied on here, since all of them read the wrong entries.
