# Designs that lost

Where the journal names a branch `tried-NAME`, `NAME.patch` here has its commits, each with the commit that it was made on. Some of those were rebased later, so a patch may need adjusting. `tried-departures` and branches with other names were not kept.
