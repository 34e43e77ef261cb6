# A large camera's frames were late though sent 2 s early

- **Found by** a model, as tester `core`.
- **How it showed.** A sensor of 1280 by 720 rates with `deadline = 100`, one frame a second, no fault: 19 of 20 frames were `late`. With `deadline = 20` none was.
- **Cause.** A member bounds what it holds for a log that has stalled. It took every tick between the seal and the clock for one with a frame, and a sound seal trails the clock by the deadline.
  So it dropped each frame until its tick was nearly sealed, and judged the repeat. A short change of leader did the same to any wide sensor.
- **Fix.** A member counts the values that it really holds. It counts only those of earlier ticks: tester `sealing`, a model, showed that with far members later frames crowded out one that was due.
  Its film of 74 MB a second had 9 to 41 of 120 frames late before that, and 8 after, in one run with seven elections on a loaded machine. Those 8 were not traced.
- **Tests.** `CameraSealerTest`.
- **Cost.** A member of a stalled log may hold up to 128 MiB more for each wide sensor.
