# Any user of the machine can see a run's view

- **Found by** a model, in the manual.
- **How it showed.** The view answered anyone who could reach its port.
- **Cause.** It had no secret.
- **Fix.** Each path begins with 128 random bits, which the printed address holds. With `--listen`, `/metrics` also answers without them: a monitoring tool needs an address that stays, and it has only totals.
- **Test.** `test_only_the_printed_address_shows_the_run`.
- **Cost.** A bookmark does not outlast the command.
