# A drain could pass over a holder that had just restarted

A worker that restarts has no input log, so its disk does not say that its run is still going. A drain took that run for over, and the check of stored runs
skipped it as live, or counted no copies of a halted one either with the node or without it. This was found by reading, after a simulated seed had ended with no copy of a module.
That seed took another course after an unrelated change, so it is not known to have had this cause.

The drain now asks a live run's leader whether the node is a holder or a member, and refuses if the node has any part of a halted run.
