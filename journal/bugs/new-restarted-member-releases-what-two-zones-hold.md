# With two zones, a restarted member acts on entries that were held

- **Found by** a model, as tester `u-core`.
- **How it showed.** While entries waited for a slow third member, one of the other two restarted, and clients got receipts for them. The loss of that zone, with a restart in the other, then took about 110 accepted samples.
- **Cause.** The hold was only in memory, and a restarted member applies its log up to the stored commit mark. It also counted votes before any leader had told it of the hold.
- **Fix.** The mark that goes to disk stops short of held entries, and the votes that show their commit are kept with it. A mark could always lag, so no format changes. Until a member has heard a leader, it holds by itself what lies past that mark. The third member's own mark is not limited, which would cost it a second sync. With one or three zones there is no hold, and nothing changes.
- **Test.** `restarted_member_releases_what_two_zones_hold` and `Hold.ItOutlastsARestartOfTheLeaderOrAFollower`.
- **Cost.** With two zones, a member may write its mark once more when a hold ends.
