# Five more kinds of synapse file were misread in silence

- **Found by** models, as testers `clients` and `mends`.
- **How it showed.** Columns were swapped after a second `savetxt` header, or under a footer. An export of several projections loaded as one, and a row of totals as a synapse. A pandas file with spaces, its index and an empty cell had every column shifted.
- **Cause.** Only PyNN's headers were looked for among comments. Labels and `projection` were ignored. An empty cell between spaces made up for the index's missing name.
- **Fix.** Each is refused by line and cause, but only where both readings make sense.
- **Test.** `SynapseFile.RefusesAFileThatMayMeanTwoThings`, and `SynapseFile.ReadsTheSameHoweverItWasSaved` for what still loads.
- **Cost.** A true synapse with a word for its label, in an index of numbers without a name, is refused too.
- **Its tester,** `steps`, a model, had `# source, target, weight and delay` refused below five columns, and a second header with units or `columns:` misread. Those words no longer count (`SynapseFile.*`).
