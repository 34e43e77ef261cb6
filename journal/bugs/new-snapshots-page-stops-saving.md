# A lost page of a snapshot stops a run's saving

- **Found by** a model, as tester `t-core`.
- **How it showed.** After a holder lost its files, a learning run whose base checkpoint was a snapshot's saved no more.
- **Cause.** Both stores wanted the same page. Every answer went to the snapshots' store, which is not polled while the tail lacks a page.
- **Fix.** Both get the answer.
- **Test.** `lost_snapshot_page_stops_saving`.
- **Cost.** A copy of each page that a snapshot fetches.
