# Naming the cause of an overrun

## The problem

`report` listed the modules with the most late ticks. In a model with loops that is all of them within a few ms, and the one at fault need not
be first. The test with an oversized module shows it: all three modules of its ring are listed.

## Options

Only the last was built. The sizes are computed, for 400 modules that are all late.

| option | why not |
|---|---|
| count the feed that each late tick waited for | names the victims: a link is waited for because its sender waited too |
| blame each tick's own compute time | misses pauses and loops, and blames nobody for the ticks after a stall |
| log every wait, and trace in `report` | about 6 MB a second through the input log, which seals wait for, just when the run is overloaded |
| **trace in the leader, and log the result** | a few bytes a block. A new leader lacks the past ([below](#a-change-of-leader)) |

## How it works

A copy notes three numbers for each tick: the feed that it last waited for, its compute time, and how long the node's thread overslept. They are kept
with the block, and reported, only if a tick of it had under half the lead left. So a healthy run sends and stores nothing but an empty field.

The leader already has every tick's lateness. Each tick's parent is the one that it waited for, and the difference in lateness is the time lost or won
in that step. A tick inherits its parent's four greatest debts, and the greatest is to blame.

- **Time won pays the smallest debt first.** Paying all in proportion looks fairer, but a job of four ticks loses time in its first and wins it back in the rest.
  By my arithmetic, computing would then take over the blame for a pause once three quarters of it had been made good. A unit test has that case.
- **The parent is the end of the batch**, not the tick that was needed. Otherwise a sender that stalls in mid-batch passes for a slow link.
- **A node measures its own stalls**, as the time by which a poll comes later than it asked for. Without that, a pause looks like slow computing, a slow link or nothing,
  depending on where it strikes.
- **Loops** come from following the parents back through a block, and cutting out each return to a module.

## A change of leader

At first a new leader put all the lateness so far down to `unknown`. But an overloaded run changes its leader every few seconds: `burst` with 2,000
neurons a module on eight busy cores had about 20 changes, and 7,599 of 7,994 late ticks `unknown`. Crediting those to the last known cause would
name one small early stall for everything. So a `Save` now ends with the four debts of its last tick's latest module, and every module's next tick inherits those
if the leader has no step of its own for it. In the unit test, a new leader for every block gives the same blames as one for the whole run.

## Known weaknesses

- A stall of a sender between finishing and sending is blamed on the link.
- With two copies the trace follows the first to finish. If that changes at a block's edge, the cause is the link that the other copy waited for, or `stopped_module`.
- A debt of a loop is kept by link, and only four are. Where dozens of links each lose a little, the named ones are a sample, and `late_loops` says more.
