# A busy run cannot be read once its cluster has gone on

- **Found by** models, as testers `stress` and `review`.
- **How it showed.** `digest` said "no node has a good copy" while `verify` passed.
- **Cause.** A node looked at a client's backlog when a request came, and not when its answer went. The answers for all modules overflowed the connection.
- **Fix.** Each client's reads wait in a queue, without repeats. One is read from disk when the connection has room. Answers are smaller: see [6.7](6.7-slow-link-passes-for-lost-record.md).
- **Test.** `test_large_transfers.py::test_a_busy_run_reads_after_its_cluster_has_gone_on`.
- **Cost.** None.
