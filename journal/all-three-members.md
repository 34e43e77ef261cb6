# Going on takes all three members

**Problem.** With one member stale, one away and one set back, `resume` replaced saved ticks and exited 0. The only guard was a guess from inodes and file times.
A disk image or a plain `mv` defeated it, and `chmod -R` set it off for nothing. A model showed all three on real processes.

| option | verdict |
|---|---|
| A better guess | None exists. An old image is, byte for byte, a disk that was switched off at that time |
| Four members | With u away and r set back, it takes 2u + r + 1. But clusters of three and local runs have no fourth, and the admission rule is built for three |
| The saved mark in the run's folder | Already used. It fails once the command is killed, or with an old copy of the folder |
| All three, or the operator's word | Chosen. It costs one option after a power cut that also kills a machine |

Deleted with the guess: file identities and times, the torn and restored kinds of log, vouching and its exemption for a change of members, the repair's writing off,
the case analysis for a first seed beside a silent node, and going on past a member's failed disk.

## What the rule needed beyond its wording

- **Two members must still elect after `--without`.** The founding writes the third off, so the two have every commit. That also survives one of their disks, which used to take another founding.
- **Members that are replaced after the end.** An ended run is read from any two members. If c was replaced by d after the end, then an old image of a, with c, passes for the run, however many of the new members synced the reopening.
  Never replacing a member of an ended run would mend that, but machines could then no longer be lost one after another. So the log lists former members, and a resume founds anew to mark them. `spec/reopening.pml` finds the loss without that.
- **Readers take entries past the commit mark.** With `--without` there is no leader to settle them. Committing them through the repair was considered, but the repair does not have the operator's word.

## What no rule gives

The first three points were [mended later](what-readers-get.md).

- Notes that are logged after the end are on two members. With one of them old and the other away, a reader lacks them. It has every tick and input.
- An entry on one of three undamaged logs was either never committed, or lost by a disk that was set back by its last syncs only. Readers leave it out, and `resume` and `stop` adopt it. Giving it would make the record shorter when that one disk is lost.
- With a member away, a last note that only one answering disk has, past its commit mark, may or may not be committed. Readers [leave it out](bugs/a-note-past-the-end-changes.md) until the member is back.
- A member that was given up, with an old disk beside it, is two losses. The guess sometimes caught that.

## What looks needless and stays

The rule left about as much code as it found. A search for fields, messages and functions without a reader found only the first of these.

| | why it stays |
|---|---|
| Four unused fields in the log's records | Stored runs have them, fields go by position, and the decoder refuses unknown ones |
| A founding's passing over a hung disk | A node that is no member must not hold up a resume |
| The horizon check | It is for two lost logs, of which the rule says nothing |
| The repair's third copy of the log beside a retired member | It lets an ended run be read with another node away |

## Wrong guesses

- The first election rule let a retired member stand beside a damaged or new one. Three old directed tests showed the loss at once.
- A candidate with one member written off and another retired won with no answer at all.
- The leader waited for the reopening's syncs even after the run had ended again, and repaired nothing meanwhile.
- The refusal first said "lost disk". An older case reads "lost" as a false claim that data is gone, as a user might.

## What 10,000 fresh histories leave

`myelin_sim --commands --seeds 7000000..7009999` at 46b8fdf fails 12. Later commits may give these seeds other histories.

| seeds | what the judge says |
|---|---|
| 7001442, 7002108, 7002477, 7004179, 7006951, 7007853, 7007896, 7009865 | `verify` passes with every saved tick, but without 1 to 3 last entries that a reader was given |
| 7007075, 7009256 | a reader ends 1 or 2 entries short |
| 7000252 | with every machine back, `resume` calls a member silent whose setup is damaged |
| 7005198 | with every machine back, no node gives a module's ticks. One machine was emptied and then retired, and two foundings were cut short |

The first two rows are [traced and mended](what-readers-get.md). The cure that was first thought of, commit marks on two members, would not have done it.
So are the [third](bugs/a-damaged-setup-kept-a-member-silent.md) and the [fourth](bugs/a-dead-foundings-setup-hid-a-copy.md).

Plain `myelin_sim` failed none of 10,000 fresh seeds with the code of e5a91d6. They were 500 runs of 20, from random places between 10⁸ and 9.6 × 10⁹, so they had every kind of model.
