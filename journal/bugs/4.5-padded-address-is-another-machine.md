# An address with leading zeros is another machine

- **Found by** a model, as tester `stress`.
- **How it showed.** For `10.17.0.010` the node listened on every interface, and callers dialled 10.17.0.8.
- **Cause.** The strict parser took it for a name, and the C library then read the name as octal. `127.1`, `0` and `[::0]` passed likewise.
- **Fix.** Numbers that are no strict address are refused, since an inventory means decimal and the system means octal. The wildcard is recognised by value. The view's `--listen` shares the parser.
- **Test.** `ClusterFileTest.RefusesNumbersThatCouldBeAnotherAddressOrEveryOne`.
