# A commented-out synapse stays, and a decimal comma shifts a row

- **Found by** a model, as tester `stress`. Tester `connectors` added pandas' header `0 1 2 3`, which loaded as a synapse.
- **How it showed.** In a file from `export synapses` or pandas, `# 0,0,1,20,2` still fired its target. Under a header with a column of notes, `0,1,0,25,2` loaded as weight 0 and delay 25. Comments with a quotation mark were refused.
- **Cause.** Comments were recognised after the split into fields, and only if the first column was one of the four. Rows could be shorter than the header, so one long row did not stand out.
- **Fix.** Comments are blanked before the split, and the cut into pieces knows them. Three forms that may mean two things are refused if the file is not all alike in that respect: a whole weight
  before a number in an ignored column, `1.000` among plain indices, and a leading `#` without a space. Refusing all short rows would have been simpler, but refuses typed files that are clear.
  Of several comments that name the columns, the header is the last with a word for each field. pandas' unnamed index between spaces loads.
- **What cannot be told.** If every weight has a decimal comma and the header has one spare column, the file is also a valid one with whole weights.
- **Tests.** `SynapseFile.*`. One sample there had `# 1` as a row's label, against the manual. It is now `#1`.
