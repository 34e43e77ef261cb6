# `delete` erased a halted run on two former members' word

- **Found by** a model, as tester `u-loss`.
- **How it showed:** All three members were silent, and `delete` exited 0.
- **Cause:** The check ignored the generation and saved mark in the run's folder.
- **Fix:** With two nodes silent, the folder must bear the end out. By id it refuses.
- **Test:** `erasing/delete_erases_a_halted_run_on_two_former_members_word`.
- **Cost and limits:** An old copy of the folder bears the old end out.
