# An earlier program misreads a learning run, and its `resume` ruins it

- **Found by** a model, as tester `operator`. K11 had the cause, but said that earlier programs could not read such a run.
- **How it showed.** c06a77d's `replay` and `gather` exited 0 with a static model's results. Its `resume` rewrote both holders' checkpoints without their pages, for good.
- **Cause.** Plasticity and pages were added as fields at the ends of structs, under store format 2, and the decoder skipped fields that it did not know.
- **Fix.** Store format 3, which those programs refuse by number. `resume` rewrites an older local run's setup in format 3 before any node starts, so a run with
  files of both formats is refused at its first file. The decoder refuses unknown fields, so the next forgotten number is a refusal too.
- **What cannot be mended.** A learning run that 87aed61 stored, and that this release has not resumed, is still format 2, and c06a77d's program is out of our hands. The changelog says so.
- **Tests.** `test_formats.py::test_a_new_or_resumed_run_is_in_a_format_that_earlier_programs_refuse`, `Codec.MissingMembersKeepTheirDefaultsAndUnknownOnesAreRefused`.
  The fixture `format-2-learning` was stored by 87aed61, with `--lead 0` so that it has late ticks.
- **Cost.** No way back: a run that 0.2.0 has made or resumed needs 0.2.0.
