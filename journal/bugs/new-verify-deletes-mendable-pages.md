# `verify` on a live run deletes both copies of a page that could be mended

- **Found by** a model, as tester `copies`.
- **How it showed.** With one bad byte in each copy of a snapshot's page, both holders deleted it. If the last checkpoint shared the page, the run could not be resumed.
- **Cause.** A live node dropped a damaged file once no holder had it whole.
- **Fix.** A live node drops no page. A first mend kept a snapshot's own file too, and `verify` then never passed in `test_go_ahead.py`'s live run. That file can be recomputed, so it is still dropped. The archive puts the copies together once the run has halted or ended.
- **Test.** `test_verify_on_a_live_run_keeps_both_damaged_copies_of_a_page_for_mending`.
- **Cost.** `verify` fails until then.
