# Former members passed for the present ones

- **Found by** a model, as tester `views`.
- **How it showed:** A run was set back or got a second history, and a drawn number chose.
- **Cause:** Any higher generation won, and a later setup beside an older log passed for a dead founding.
- **Fix:** `has_rival_history` decides for nodes, readers and the repair. `stop` leaves an ended run alone unless a member is named. An outcome shows that a founding was complete.
- **Test:** `views/stop_with_an_older_folder_*`, `views/old_leader_*`, `QuorumTest.NoDrawnNumberChoosesBetweenTwoHistories`.
- **Cost and limits:** Members that no founding has marked still vouch for an old end while all later ones are silent.
