# How much of PyNN's shared code to trust

The backend began as thin subclasses, on the guess that code shared by all backends is right. Ordinary scripts showed otherwise, in silence:
`allow_self_connections` is ignored between views, rows with a target out of range vanish, a file's header is consumed by its first use,
`get_data("v")` erases an earlier trial's spikes, and `clear=True` followed by a run and a reset loses that run.

## Patch or replace

Overriding one method for each known fault was the first plan, and was dropped on reading. Most of the faults share three causes:

| Cause | Effect | Now |
|---|---|---|
| `translate()` and lazy operators deep-copy their operands, generators included | populations, parameters and trials get the same numbers; a list's targets all get the same random weight | `generators.live` copies the array and shares the generator |
| each connector has its own loop, and compares populations where it should compare cells | flags hold in some connectors, and for whole populations | `pairs.py` has one loop for masks and one sampler for counts |
| Neo objects are the store, and are filtered and renumbered in place | reading changes the data | `trial.py` keeps arrays, and each read builds a new block |

Connectors are recognised by their `connect` method, so those imported from `pyNN.connectors` are mended too, and a script's own still runs.
Listed rules draw in PyNN's order, and a test compares four of them with `pyNN.mock`, number for number.

As a check, PyNN's scenarios and five files of its unit tests ran on the old and the new backend, with times put on whole ms by a script.
That found one regression, in how `sample()` calls a generator. Some unit tests also expect `get()` in the order of creation, which `set()` does not take back.

## Seeds

A native projection draws a few words from its generators and hashes them into its `seed`. Hashing the generator's state was the alternative,
but does not advance it, and needs each kind of generator's internals.

One seed was not enough. The commonest script seeds its connector and leaves its weights unseeded, and expects new weights on the same pairs.
Listing those would have been right but slow (44 s against 1.3 s in `python-pynn.md`). Stored rules already draw weights under a key of
their own, so `weight_seed` costs nothing at run time. Redrawn rules take target and weight from one word; there, that script is listed.

## Looking

Draws in a module of several bands depend on its size, so a projection that had been read was made a list when any population was added.
That turned a Poisson drive into a source of one spike a tick, merely for a call of `size()`. Now `size()` settles nothing, and a projection that
was read is drawn again and becomes a list only if it differs. That leaves one case in which looking matters: `get()`, and then growing the target
module beyond one band. Draws that are independent of the layout would end it, and would change every released model's spikes.

## Left as in PyNN

A view sorts its indices. Keeping the given order would be more natural, but the same script would then wire differently on NEST. It warns.
