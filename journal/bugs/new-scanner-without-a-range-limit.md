# Scans of a scanner without a range limit were left out

- **Found by** a model, as a tester of the clients.
- **How it showed.** With `range_max = inf` and `max = 10`, every scan with a free sector was dropped.
- **Cause.** The refusal of infinite readings also met the scanner's own `range_max`.
- **Fix.** A free sector is the largest finite number, which `max` then limits.
- **Test.** `test_a_scanner_without_a_range_limit_needs_a_max`.
- **Cost.** None.
