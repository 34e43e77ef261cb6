# With two machines, `resume` hung, failed, or went on with two members on one

- **Found by** a model, as a tester, and again by the model that mended it.
- **How it showed.** In three ways. After a `stop` of a halted run with n2 moved beside n1, `resume` went on with both as members. With n2 retired and n1 moved beside n0, it failed after 23 s, though n3 was free. With both holders of a module retired, it was still "building the modules" after 30 s.
- **Cause.** It looked only for nodes that had moved since the last founding. And with fewer than three machines it founded nothing, whatever else a founding would have done.
- **Fix.** It also looks for members that share a machine. It founds the log anew for moved nodes and for a module without holders, on two machines too. A third seat goes to a retired member before one that shares a machine.
- **Test.** The first three of `FoundingAnew.*`.
- **Cost.** In the first case `resume` now refuses, as it did before the `stop`, until a machine is added or one of the two is retired.
