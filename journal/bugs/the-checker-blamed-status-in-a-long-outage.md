# The checker blamed `status` in a long outage

- **Found by** a model, as tester.
- **How it showed.** All nodes of a cluster were down for 12 s, and the checker reported a broken promise. Any such outage of over 5 s would have done that.
- **Cause.** A client may give up when no node answers. `status` did, but said "too few nodes".
- **Fix.** It says "no node" when that is so, as readers do. The checker is unchanged.
