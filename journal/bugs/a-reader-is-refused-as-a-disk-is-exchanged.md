# A reader is refused as a disk is exchanged

- **Found by** a fault test.
- **How it showed.** Once, on a busy machine, a follower of a crashed local run ended with "there is no answer from node2", just as that node's folder was replaced by a backup.
- **Cause.** Inferred from the times: the folder went while its log was being read, and a log that cannot be read counts as silent.
- **Fix.** A reader that the disks leave in any doubt looks up to twice more, 100 ms apart.
- **First try.** It looked again only beside a silent disk. The test then failed once more, with "only node2 has the input log's last entries, and they cannot be copied now": a trace showed the disk going between the look and the copy. A second try judged the doubt before the copy, and failed 1 run in 24. By reading, the copy had gone to the disk that was being exchanged.
- **Test.** `test_every_machine_crashes_and_the_leader_returns_with_a_bad_disk[old-2]`, which meets the race only now and then.
- **Cost.** Where the doubt lasts, the logs are read three times.
