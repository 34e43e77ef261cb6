# Samples that are sent ahead die with the leader, or in the client's queue

- **Found by** a model, as tester `history`.
- **How it showed.** Over half of 2,000 samples, sent 7 s ahead, were late after the leader was killed. Of 400 frames sent at once, 256 were.
- **Cause.** Followers dropped what was over 5 s ahead, and the client overfilled its connections. Both relied on resends, which cover only the oldest 32 KiB and move on only as ticks are sealed.
- **Fix.** Followers keep all that a client may send. The client queues for each member, and sends as the connection has room, the earliest tick first.
  Members say which early samples they hold, and one that lacks some, or is new, restarted or under a new clock, gets those again.
- **Tests.** `test_samples_sent_ahead_outlive_the_leader`, `test_a_film_that_is_sent_at_once_and_ahead_is_accepted`, and in `Sending.*`.
- **Cost.** Fields in `Offers` and `Answers`, and an answer from each member to a message with early samples. A follower holds up to 10 s of samples, not 5.
