# Hearings beside a dead member

## The problem

A leader that woke from a stall took its whole backlog for the outage, and awaited a dead member for 2 s. That made the next backlog, so a run with a camera fell behind without bound.

## Options

| option | why, or why not |
|---|---|
| Do not await a member that has sat a hearing out | It may have come back during the stall, and be the only one that had a sample in time |
| **Await it for the new outage only** | Chosen. The earlier ticks have had their hearing |
| Remember that across elections | The member that has just come back may be the one whose vote ended the outage. Not built |

## Measured

`tests/cases/limits/short_stalls_beside_a_dead_member_add_up.py`, on a host at four times its cores. Ticks behind at the end:

| frames | before | after |
|---|---|---|
| 10 MB/s | 12,018 | 20 |
| 20 MB/s | 16,227; 17,164 | 13,309; 4,600 |

At 20 MB/s the stalls cost an election every 2 to 3 s, and each new leadership waits 2 s once. So the case stays open.
