# Ending with the script, and answers that are not stale

## The problem

Small scripts showed five faults: leaving a lock-step `with` block hung unless the block had stepped through `job.connect()`; a pool's worker or a
script that got SIGTERM left its run waiting for ever; a forked child hung at its exit; `saved()` was short after `job.wait()`; and `status()` called healthy nodes down.

## Who ends the run

`atexit` does not run in a `multiprocessing` worker or after a signal, so the program has to notice by itself.

| option | why not, or why |
|---|---|
| a SIGTERM handler in the package | takes over the script's signals, and misses SIGKILL and workers |
| `PR_SET_PDEATHSIG` | fires when the *thread* that started the run ends |
| a pipe that closes, as PyNN's watchdog has | every fork of the script keeps it open |
| a thread that looks at `getppid()` every 50 ms | chosen: it has none of those faults, and also ends a `check` or a trial |

The hidden option is `--end-with`. In lock-step the command first gives sealed steps up to a second to be saved, since `step` returns before that.

## Leaving the block

The old rule guessed from what the job's own connections had done. The new one asks the input log how far the run has input, waits until that is
saved, and stops there. Two runs need no input from the block and are waited for: one without sensors, and one that the rover drives. `myelin.run` and its
kin were `with` blocks that did nothing, and now wait outright, since another program may be taking the steps.

## Forked children

A connection's destructor joins a thread that a child does not have. The one holder of all native objects now knows its process, refuses any other, and leaks there.

## Stale answers

`status()` opened its session from the manifest as the connection had first read it, before the nodes had ports. Every node then counted as once
disconnected, which is taken for an answer. Sessions now read the manifest when they start.

`saved()` gave the leader's last status, up to 25 ms old. Telling the connection from `job.wait()` would have mended that one script, and not a second connection or a
command in a shell. So `saved()` and `end()` wait for an answer to a request sent after the call. `ended()` does too, except in a paced run that still has its
command, where a loop may call it in every tick. A connection that had turned to the disks never saw a `resume`; new ports in the manifest now give it a new link.
