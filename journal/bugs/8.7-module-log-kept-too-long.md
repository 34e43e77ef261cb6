# Three seeds keep a module log too long

- **Found by** a model, in batches of the simulation at 87aed61 (K47).
- **Seeds 81235 and 470001638: the judge.** It dated a file by the saved mark at its start, and took a paced run to be held by its clock. These runs were over a minute behind it, so modules that
  wait for no other had written up to 19,000 ticks past the mark, and the files were still needed. The judge now reads each old file, and allows exactly the ticks that it was ahead by, for modules that
  the node still holds. That replaces the 32,768 ticks that every unpaced or late run was given (K49).
- **Seed 470004763: the system.** A node that held no module had an old file with a few blocks and no checkpoint. Such a file gives no tail, files go only with a write, and nothing caused one.
  A node now writes once at its start if its log has any record.
- **Test.** `ModuleLogTest.AFileThatGivesNoTailIsRemoved`. At 87aed61 the first two seeds pass with the new judge, and the third only with the fix too.
- **Cost.** One sync at the start of such a node.
- **K48** is a draw whose twenty parts need all of the two machines left. Seed 953103000 passes at 87aed61, so there was nothing to examine, and that judge is unchanged.
