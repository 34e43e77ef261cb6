# A slow link passes for a lost record

- **Found by** a model, as tester `wire`.
- **How it showed.** Over 20 Mbit/s, `digest` of an intact run failed with "no node has a good copy".
- **Cause.** A chunk was one message, and only a whole message showed that a node was at work. The reader asked the others too, whose answers filled the link further.
- **Fix.** A node is at work while bytes of a message arrive. An answer ends after 2 MiB, so a lost connection costs no more, and a node reads only that part of a large chunk.
  A reader's patience begins anew while a node that may have the ticks delivers others. If a holder is silent, the error says that no node *gives* a copy.
  Inventories and inspections are not sent again while a large answer is still leaving. The repair waits twice as long as the last part took before it asks again.
- **Test.** `test_large_transfers.py::test_a_slow_link_does_not_pass_for_a_lost_record`.
- **Left.** Between nodes, a checkpoint's pieces and a live run's snapshot file begin again after a lost connection. So does `Open`, which is one message of up to 1 GiB.
- **Cost.** A round trip for each 2 MiB of a stream. A large chunk is read from disk twice: whole for its first answer, and then in parts.
