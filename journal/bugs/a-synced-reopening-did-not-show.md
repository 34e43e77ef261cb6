# A synced reopening did not show

**Symptom.** A member died just after it had synced a reopening, and the run went on. With one other disk old and the third away, `digest` gave the earlier end with status 0.

**Cause.** A node that takes part in the run caches what lies past its commit mark. The cache passed on the saved mark and the seals, but not that an entry there reopens the run.

**Fix.** It passes that on, and a member of an ended run looks past its mark even while it hears a leader.

**Found** by reading, and then shown by killing the member at each write of its log in turn. The window is one write, which random histories had not hit.
