# Leaving a `with` block raised when another thread opened a connection

- **Found by** a model, reading the code (`known`).
- **How it showed.** "Set changed size during iteration".
- **Cause.** A `WeakSet` of connections was walked while it changed. Its callbacks could also swallow Ctrl-C.
- **Fix.** `WeakBag` walks a copy, and has no callbacks.
- **Test.** The case in `tests/regressions/`.
- **Cost.** None.
