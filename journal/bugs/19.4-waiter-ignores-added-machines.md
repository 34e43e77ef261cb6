# A waiting command ignores added machines

- **Found by** a model, as tester `admitted`.
- **How it showed.** `run --wait` went on waiting beside six idle machines that had been added, and a later command passed it.
- **Cause.** It read the cluster file once.
- **Fix.** Nodes say how many nodes they know. When that grows and the file lists a new name, the command reads and surveys the cluster again, and keeps its ticket.
- **Left.** `resume --wait` still knows only the nodes of its start.
- **Tests.** `admitted/waiting_command_ignores_added_machines`.
