# A resume hides overdue ticks of a model without sensors (open)

- **Found by** a model, as tester `v-late`.
- **How it showed.** A tick that was 2,204 ms overdue at a stop was listed as 233 ms late after the resume. With a sensor and a resume to an earlier end, it was 300 ms for 2,340.
- **Cause.** Only the seals tell how far the old clock had come. Without any, the new clock starts at the saved mark, and it never starts past the end.
- **Tried, and undone.** The last saved tick's lateness tells how far the old clock had come, so a stop moved `Progress::hold` there and a resume played those ticks first. The script then held. But `have_parted` takes `hold` for the clock's start, and tester `z-zones` got a resumed backup to replace two sound disks' history. That is worse. The position needs a field of its own.
- **Test.** `resume_hides_overdue_ticks_without_sensors`, which is expected to fail.
