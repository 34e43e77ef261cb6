# Readers seemed to wait 1.5 s after the leader's pause

- **Found by** a model, as tester `bursts`.
- **How it showed.** After the input log's leader was paused for 3 s, `publish_lag_ms` sometimes had 1,530 ms, and not 200.
- **Cause.** No reader waited. A tick counts as readable once the bulletin has reached the furthest node, and the old leader's first round trip spanned its pause. With a pause of 5 s, 3 runs of 13 had 2,590 to 2,670 ms. The earlier guess, a time-out, was wrong.
- **Fix.** A node reports no transit from a round trip that began before its own last pause.
- **Test.** `APauseOfItsOwnIsNotReportedAsTheBulletinsTransit`, and the case `paused_leader_holds_readers_for_over_a_second`.

## The seeds of `--mode series` (open)

About one fresh seed in eight saved nothing for too long, or waited too long for two copies. All that were reported, 7300010 to 7300019 and those from 880030000 on, are in ranges whose models learn, mostly in pages of 4 to 128 bytes.
Seeds 16000 to 16011, whose models do not, all passed.

| seed | what its log shows |
|---|---|
| 7300017 | a stand-in of a run with learning modules could vouch for no tick for 0.49 s |
| 7300019 | a substitute loaded its module's checkpoint of tick 0 at tick 26,000, and recomputed at 2.2 times the clock |

Both fit what [the manual](../../docs/internals/pages.md#when-something-fails) says of a module that learns: saving waits until the substitute has the pages, and its checkpoint may be tens of seconds old. The judge allows 0.3 s and 10 s whatever the model.
So this is that limit, and the judge is left as it is. A reserve that has the pages ends the first wait. The second needs a sweep that can begin on demand.
Fetching twelve small pages at once was tried, and not kept.
