# A local `resume` gives up on one unreadable folder

- **Found by** a model, as tester `operator`.
- **How it showed.** With an unreadable `module-log` it often said after 20 s that the data was lost. With an unreadable data folder it said that the node keeps dying.
- **Cause.** The command gave up after 20 s, but let two members go on alone only after 30 s. And it kept starting a node that could not read its folder. A node also died at its start of one folder that gave an input or output error.
- **Fix.** The 20 s begin once the two may go on. A node is not started while its folder cannot be read or written, and counts as one whose disk has failed. Its cleaning passes over a folder that cannot be listed.
- **Test.** `test_a_local_resume_goes_on_without_a_member_that_never_answers`, `test_one_unusable_data_folder_blocks_neither_resume_nor_delete`.
- **Cost.** None. A member that says nothing still costs a local `resume` 30 s.
