# The setup of a founding that died hid the only copy

- **Symptom.** With every machine back, no node gave a module's ticks, though `verify` found a good copy (`--commands` seed 7005198).
- **Cause.** The holder had the setup of a founding that died. The next founding did not descend from it, so readers took nothing from that holder. That one died too, and so the repair left the setup alone.
- **Fix.** A stored run's answer names the oldest generation that has the same ticks. The node's own list of foundings says which that is.
