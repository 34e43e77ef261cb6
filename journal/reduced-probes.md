# Reduced probes

## The problem

A field potential of 8,000 cells wrote 2 GB in 15 s, since a probe had a value for each cell. Weights could not be probed, and actuators gave only rates.

## Options

Only the chosen one of each row was built.

| Question | Chosen | Others, and why not |
|---|---|---|
| the same bits on any threads | whole numbers of 2⁻³⁸, added atomically for each band | floats in a fixed order, which would tie the sum to the bands, and so to the parts |
| a module in parts | each part records its exact total in nine floats, and readers add those | keeping the probed cells in one part, as an actuator's are. A probe of a whole region would then forbid splitting it |
| which weights | pairs of source and target | rows of `synapses()`, which only an engine can count, while the record's width must follow from the model |

## What comes next

- The sum is scalar, and reducing a projection takes one thread. `check` does not time probes of weights.
- Ids and labels are only Python's. [Scattered groups in projections](scattered-groups.md) and [convolution](convolution.md) came later.
