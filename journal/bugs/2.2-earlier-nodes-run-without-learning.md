# Earlier nodes run a learning model without learning

- **Found by** models, as testers `operator` and `review`.
- **How it showed.** With the command upgraded and the nodes not, `run` exited 0 with the static model's digest.
- **Cause.** All three releases spoke protocol 2 and called themselves 0.1.0, and the nodes skipped the setup's unknown `plasticity`.
- **Fix.** The program is 0.2.0 and speaks protocol 3. The greeting also carries the release, which must be equal, so safety no longer rests on a number raised by hand. The caller names both.
- **Test.** `Refusal.BadGreetings`, with another release's greeting and with one as 0.1.0 writes it.
- **Cost.** Nodes cannot be upgraded one by one under a run. The manual never allowed that.
