# A fork of a running parent lacks its last samples

- **Found by** models, as testers `clients` and `operator`.
- **How it showed.** A fork at `saved()` lacked 19 to 23 accepted frames, and fired other spikes.
- **Cause.** Ticks are saved up to a deadline before they are sealed. The fork took every open tick before `--at` for empty.
- **Fix.** `fork`, and a replay's feeder, wait until a running source has sealed those ticks (`await_seals`). Holding the saved mark back to the seal was ruled out: a camera's deadline would break the 200 ms of publishing.
- **Tests.** The two of forks in `test_sealed_ticks.py`.
- **Cost.** The fork starts up to the lead and a deadline later.
