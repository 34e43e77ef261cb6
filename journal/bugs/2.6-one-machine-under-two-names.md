# One machine under two names counts as two

- **Found by** a model, as tester `known`.
- **How it showed.** A cluster file with an address and a name for it had "three machines", both copies could be on one, and `verify` passed.
- **Cause.** Hosts were compared as text (K9).
- **Fix.** Names are looked up, and hosts that share an address are one machine, however the address is written. A name that stands for 127.0.0.1 or 127.0.1.1 has all this machine's addresses.
  Asking the nodes for a machine id would also catch one machine on two networks, but would refuse the manual's cluster on 127.0.0.x and every cluster in network namespaces. That case remains a stated limit.
- **Test.** `test_other_systems.py::test_a_name_for_another_nodes_address_is_not_another_machine`, `ClusterFileTest.AnAddressIsOneMachineHoweverItIsWritten`.
  The stand-in for a name server gave two names one address in the test of a silent name, and now gives them two.
- **Cost.** Reading a cluster file with names waits for the name server, for 2 s at most.
