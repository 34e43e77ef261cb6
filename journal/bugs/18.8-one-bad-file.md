# One unreadable file or full spare held a run up

- **Found by** a model, as tester `core` and `disks`.
- **How it showed:** A node never rejoined, or `resume` refused.
- **Cause:** Only the repair of stored runs mended those files. A spare counted as a member from the first seed on.
- **Fix:** A node that a leader opens sets the log aside and replaces the setup. A local resume repairs first. A command that ordered no second seed needs only the old members. A refusal by a node that was given up no longer fails `resume`.
- **Test:** `core/unreadable_file_*`, `core/full_spare_*`, `disks/unreadable_input_log_*`.
- **Cost and limits:** A halted run whose member's log is unreadable still needs `--without`.
