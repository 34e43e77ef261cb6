# A founding took its nodes from a folder that had missed one

Two simulated seeds in 400 ended `stop` with "malformed data". A node had joined the live run while no command had the folder. A founding then died after it had put its own
roster on every disk. The next one looked for the roster of the log's generation, and only the folder still had that, without the node.

Within a generation rosters used to be equal. The founding now takes one that has every node which the log says has joined.
