# An indented header shifts every column

- **Found by** a model, as tester `guards`, in the fix for synapse files.
- **How it showed.** A right-aligned file with an unnamed last column loaded with every column shifted, and some sound files were refused.
- **Cause.** Any indented header with one word fewer than the next line was taken for pandas' with its index.
- **Fix.** Only pandas' exact form is: one space before the header, single spaces, and a first row that begins with 0. Anything else is refused as before.
- **Test.** `SynapseFile.GuessesNoColumnAndSkipsNoRow`, `SynapseFile.ReadsTheSameHoweverItWasSaved`.
