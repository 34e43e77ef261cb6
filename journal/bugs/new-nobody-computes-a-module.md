# A run stands still with a module that is held and not computed

**Found by** a model, from another model's note that "nobody computes". That one's script is lost, so it may have seen something else.

- **How it showed.** A module's two homes were down, and of the three other nodes only n2 had the memory for it. n2 was killed and restarted 5 s later. The run stayed at its saved mark, and `status` said "0 of 2 computing copies" with n2 up and idle.
- **Cause.** With two copies, a substitute may lack the memory and only hold. Both places went to such nodes. They were sound, so the leader looked for no other, and only a home's return would have helped.
- **Fix.** While neither holder can compute a module, the leader gives it to any sound node that has the memory.
- **Test.** `RepairOnFiveNodesTest.AModuleThatIsOnlyHeldGoesToANodeThatReturnsWithTheMemory`.
