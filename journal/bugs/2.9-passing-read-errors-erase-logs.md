# The repair empties intact logs after a read error

- **Found by** a model, as tester `suspects`.
- **How it showed.** With reads failing for a moment during `resume`, both holders lost ticks 4,096 to 5,999, with status 0.
- **Cause.** Tidying took a file that it could not read for a damaged one, and left of it what it had read: nothing. The two good copies that allowed this were those very files.
- **Fix.** Only bytes that were read and are wrong get cut or dropped. An order to tidy names the inventory that it was made from, and lapses if the disk looks different. A log that was unreadable then and still is gets renamed: a segment is still read for what it gives, and an input log gets its name back when it can be read. Nothing is tidied while two input logs are unreadable.
- **Test.** `test_copies.py::test_passing_read_errors_do_not_make_the_repair_erase_logs`, `test_faulty_files.py::test_a_log_that_stays_unreadable_gets_its_copy_back_and_is_not_destroyed`.
- **Cost.** Files that were set aside stay until the run is deleted. With two input logs unreadable for good, `verify` fails until one is removed by hand. `Order` and `Inventory` changed.
