# A damaged setup kept a member silent

- **Symptom.** With every machine back, `resume` said that there was no word from a member (`--commands` seed 7000252 at 46b8fdf, and two of 6,900 later ones).
- **Cause.** A node cannot describe its log without a setup. The repair would have brought one, but it leaves a run alone for a minute after a killed command has taken nodes out of it.
- **Fix.** The command lends the newest setup that it knows to such a node, and asks again.
- **What failed first.** The node only read with the lent setup. A founding then found it without one, and set all its ticks aside. With two such members, a refusal had become a loss. A node whose log is of that setup's generation now stores it first.
