# A paced rover counted a collision again at each resume

- **Found by** a model, as tester `clients`.
- **How it showed.** Three extensions during one contact gave 4 collisions.
- **Cause.** Whether it touched a surface, and its reflex, were no part of the state that it stored.
- **Fix.** `rover.json` has both. A rover that goes on from a row of its path, as in a fork or after an outage, is in contact if that row is at a surface.
- **Test.** `test_a_resumed_rover_counts_a_contact_once`.
