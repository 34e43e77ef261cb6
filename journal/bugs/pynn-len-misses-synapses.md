# len(projection) is wrong once its module grows

- **Found by** a model, as a tester of the clients.
- **How it showed.** It differed from `get()` after a large module got another population.
- **Cause.** The count of a draw was kept, though the layout decides the draw.
- **Fix.** Counting by a draw fixes the synapses, as reading them does.
- **Test.** `outside/pynn_len_misses_synapses_once_the_module_grows`.
- **Cost.** Such a projection becomes a list if its module then grows.
