# A frame of under 8 channels fired cells 0 and 1

- **Found by** a model, from the manual's caveats (`known`).
- **How it showed.** `[0, 0, 0, 1]` for four bumpers was read as indices.
- **Cause.** Only 8 or more values were checked for looking like a frame.
- **Fix.** Any number is checked, unless the values ascend. `[0]` and `[0, 1]` stay indices: nothing tells them from frames, but a sender of frames meets the refusal at its first other one.
- **Test.** `test_a_small_frame_is_not_taken_for_indices`.
- **Cost.** For a sensor of under 8 channels, a true list of as many events as channels that looks like a frame is refused too.
