# One hung disk hangs the commands on a local run

- **Found by** a model, as a developer, in trying each command beside a bad disk.
- **How it showed.** `digest`, `status`, `verify`, `gather`, `fork`, `stop`, `resume` and `delete` did not end, and said nothing, while the calls to one node's data folder hung.
- **Cause.** A command reads and writes a local run's data folders itself, on its own thread, and only nodes timed their calls.
- **Fix.** Those calls go to a thread that can be left behind. After 4 s without a system call returning, the command reads a file from each other data folder. If two answer, the disk is given up
  until that call returns: it is silent, as an unreadable one is, and never empty. Otherwise all may have stalled, so the command names the disk and waits up to 60 s.
  A founding or repair leaves no write behind. It tries each disk first, and names one that hangs later.
- **Test.** `test_hung_local_disk.py`.
- **Cost.** Two switches of thread for each call to a local run's files. With 40 small modules, `digest`, `verify`, `status` and `export` of a finished run took 3 to 5 times as long (1.4 s for 0.3; two runs each, on a loaded machine). One more sync of each data folder in a local `stop` or `resume`.
- **Left.** The kernel keeps a process while one of its threads is in a call that no signal ends, so there the command has given its output and does not exit. The tests hang calls with strace, and not on a real disk.
- **Its tester** saw the refusal for two stalled disks advise moving a data folder away. It now says that this is only for a disk that is lost for good.
