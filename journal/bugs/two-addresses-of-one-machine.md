# Two addresses of one machine held both copies

- **Found by** a model, reading `machines_of`.
- **Cause.** Machines are told apart by their addresses, and only a machine itself knows all of its own.
- **Fix.** A node refuses to start if another node that counts as another machine has an address of its interfaces. [zones.md](../zones.md) has the options.
- **Test.** `tests/regressions/test_two_addresses.py`.
- **Left.** Containers with networks of their own, and virtual machines, still pass for machines. A common `zone` says what they share.
