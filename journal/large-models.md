# Arrays in binary, and networks from SONATA

## The problem

`myelin.Model` wrote every value into a hidden TOML file. Four million cells with a drawn `v` passed its limit of 64 MiB, and the error gave advice about synapses.
Raising the limit was no cure, since parsed TOML takes up to 50 times the size of its text. Other errors quoted lines of that file, which the user had never seen.

## Where the arrays go

| Option | For | Against |
|---|---|---|
| Build the model in the extension, and pass its encoded bytes | no files | a second way into the program, and `save()` still needs files |
| HDF5 | already linked into the program | the loader is also in the extension and the fuzzers, and Python would need `h5py` |
| `.npy` | users know it, and it names its type | its header is a Python literal, which we would parse ourselves |
| Raw doubles | no parser; `tofile` writes them | the type is not stated |

Raw doubles were chosen first, with a check for each likely slip. That was wrong: [some slips passed](bugs/arrays-of-another-number-type.md). The files are now `.npy`.
Debian's xtensor has a reader, but it takes only a type that is known beforehand, reads the whole file, and allocates whatever the header claims. So the header is a short grammar for PEGTL, which parses cells' equations already.
One file with a `range` for each array, and not a file for each, keeps a model of many small populations to one file. Up to 10,000 numbers stay in the text, where they can be read.
Each number passes through the same `Field` as one in the text, so the two cannot be checked differently.

Forty modules of 200,000 cells with four arrays each, from Python, on three local nodes of a 32-core machine under a load of about 20, in three runs: `start()` returned after 4.0 to 4.5 s,
and five ticks were saved and the run had ended after 9.2 to 9.4 s. With `uniform` in place of the arrays that took 1.8 s, or 0.5 s once its costs were cached.
Reading the arrays is under a tenth of the processor's time. Most of the rest goes into a setup of 256 MB, which every node gets and stores whole.
Under a load of 54 it took 12.1 and 13.6 s. Three needless copies of the setup were then removed together. From the command line, in turn and under a load of about 40, that made 10.2, 10.3 and 11.1 s into 9.3, 9.7 and 9.5 s.
The cure is to send each module's arrays only to its holders, as is done with listed synapses. That is not built.

## Errors

Each table remembers the first frame outside the package, and is written by itself, so a line of the file leads back to its call. The other way, a second set of checks in Python, would drift from the loader's.
In PyNN the model is made in `run()`, so that is the line named, with the population's label.

## SONATA

The importer writes an ordinary model, and does not run the network itself: users want to add sensors, and every later command stays as it is. It reads through HDF5, which is linked already.

- One population for each node type would need no arrays, but types interleave, so the indices would no longer be the node ids. One for each cell model keeps them wherever a population has one model.
- Refusals are gathered and given together. A user who gets them one at a time cannot judge whether the network is worth converting.
- Two input spikes in one step cannot both fire. Dropping one loses charge, and a second source for it doubles the synapses, so it moves to the next free step, and the command says so.
- `wmax` looked like a fixed name for "no function". Public scripts define it anew, one of them as a factor of 10,000, so taking it is reported.
