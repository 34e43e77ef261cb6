# Slow nodes, and moving modules for lasting changes

## The problem

Three detectors judged slowness: by lag behind a twin, by the share of reports in which a node was waiting, and by cores used. They had some twenty constants,
and the first blamed the lowest-numbered late node, which may only have been waiting for its side's slow one. Nothing moved a module whose activity had
risen, unless its node fell far enough behind to count as failed.

## One detector

The tick path now times each stage of a hop, so a node's **service time** is known apart from what it waits for. A verdict needs harm, which is lateness, and cause:
a service time 1.5 times both the median node's and that of the same work elsewhere.

| option | |
|---|---|
| a copy's backlog, from its senders' reported ticks | not built: reports are up to 45 ms apart, and the backlog in a loop is a few ticks |
| the cost of a tick alone | not built: a process that is stopped for 45 ms in 50 mostly stops between jobs, and a slow network costs no thread time |
| service time alone | not built: it would blame a machine that is twice as slow as others and keeps time |
| **lateness and service time** | chosen. Saving is still judged against the twin alone, since a disk has no stage in a hop |

In 400 seeds of `failover`, two copies computed again within 2.8 s of a node being slowed tenfold, and within 2.6 s of its being made sluggish.

## Moving

A move only changes a module's home. The repair of the placement then does what it does when a failed node comes back. It lacked one thing: a third copy took over
when its blocks were within 128 ticks, and with one copy that would be as many ms of lateness. It must now be on time.

What keeps moves from going to and fro: a module counts at its least cost of 8 s where it is, and at its greatest where it would go; the gain must be a fifth; a machine's slowness
is remembered once it is idle; and nothing moves back for being light.

In the simulation's `drift`, two nodes of one thread are 40% full, beside idle ones. Lateness in ms, as the median over seeds, 22 s after the change:

| change | moving: worst | at the end | `--stay`: at the end | copies moved |
|---|---|---|---|---|
| activity or a machine, to 90% (66 seeds) | -8, and never above -2.4 | | | 2.3 a seed |
| activity, to 110% (7 seeds) | 769 | -8 | 2,045 and rising | 2.4 |
| a machine, to 110%, one copy (6 seeds) | 775 | -6 | 2,058 and rising | 2.7 |
| bursts every 3 s, or a wave (54 seeds) | | | | none |

The rows for 110% came from a throwaway change to `kHeavySteps`. They show the price of waiting 8 s: a node that is really overloaded is late until then. With two copies, a
machine at 110% is called too slow first, and is tried again as a third holder after 10 s. If it is still overloaded, its modules' homes then follow them.

A trial with real processes, one of them squeezed onto one core, was void: the machine had more running threads than cores, and both runs took 48 s for 30.

## Wrong guesses

- That costs should be averaged over 750 ms. A burst of 9 ms a tick then still counted as a full node 2 s later, so bursts every 3 s moved a module. It is 250 ms.
- That a third copy which is on time proves its machine sound. On one at 110%, the first copies to catch up were handed back, and it was called too slow at 4, 18 and 54 s.
  Now that waits until all its copies are live and it is under 80%. Of four such seeds, one still had a second verdict in a minute; I did not trace it.
- That giving up a move was enough. The next module then went to the same spare.
