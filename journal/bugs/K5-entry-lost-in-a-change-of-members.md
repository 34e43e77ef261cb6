# A committed entry is lost during a change of members (K5)

- **Found by** a model, with Spin ([the record](../input-log-agreement.md)).
- **How it showed.** A member that stays votes for the change and loses its disk. Before it has its data again, the removed member returns with an old disk.
- **Cause.** Those are two machines that have lost data at once, both members of the epoch that committed the entry. An entry is committed on two disks, and may be on just those two.
- **Why it stays.** No protocol that commits while one of three is down can keep an entry whose two disks are lost. It is outside the promise: the next machine may lose data once `verify` passes, and that fails while a member lacks its log.
  A removed member that was only down, which is the usual case, has lost nothing, and the model finds no fault there.
- **Test.** `spec/check.sh` searches changes of members with lost disks under that condition.
