# A least delay under half a step, and thirds to four digits

A model with `delay = { normal = [1.5, 0.75], min = 0.1 }` was refused once its module had `step = 0.25`, since a draw from 0.1 to 0.125 ms would round to no
delay at all. So making one module's step coarser meant rewriting its projections. Within a module such a draw now takes one step. Raising `min` to half a step
would have drawn those synapses again and given them longer delays than the model asks for.

The manual says to write a third as `0.3333`, but only `step` took that: `delay = 0.3333` was refused, and `tau_refrac = 0.6667` lasted three steps.
Times at a step that four decimals cannot hold now have a tolerance of 10⁻⁴ ms.
