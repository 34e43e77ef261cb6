# Designs that lost

Where the journal names a branch `tried-NAME`, `NAME.patch` here has its commits, each with the commit that it was made on. Some of those were rebased later, so a patch may need adjusting. `tried-departures` and branches with other names were not kept.

`input-log-stamps.patch`, on 2c7e7884, has the stamps that traced [seats on bad machines](../seats-on-bad-machines.md), and the first try at quicker seats.
