# After a crash, `verify` says that copies of the input log differ

- **Found by** two fault tests, at loads over 150.
- **How it showed.** A sound run was crashed just after a change of leader. `verify` failed, and `status` called it degraded.
- **Cause.** The old leader had an entry that the new one had replaced. No disk had the commit mark yet, so all three copies counted alike.
- **Fix.** The log of the later ballot decides. Logs of one ballot must still agree.
- **Test.** `UncommittedEntry.*`.
- **Cost.** None.
