# Small modules near full load sent twice the release's messages

A batch that rides along with another module's message starts afresh, which had kept the release to about a message a tick for each pair of nodes. A timetable's next departure does not move, and small modules did not wait for each other.
So each sent its own: links of reach 3 set off 120 of 166 thousand messages. The planner had also taken three departures for a gain of 0.03 ms, since it charged them no cores.

[Timetables](../timetables.md#near-full-load) has the mend and its figures.
