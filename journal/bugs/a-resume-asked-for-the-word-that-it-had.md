# A resume asked for the word that it had

**Symptom.** `resume --without n0` was refused with the advice `--without n0 --without n0`. It failed `test_one_of_three_is_lost_and_another_restarts` once under load.

**Cause.** A run that is still live is taken over as it is, with no founding. If it then lost its leader, or was stopped for another end, the members waited for n0.

**Fix.** The command founds the log anew when the member that it waits for has been given up.
