# A founding that died halfway can still become the run's

**Found by** a model, as a developer, with a Spin model of the rule and the founding. None was shown on the programs.

| how it showed | cause | fix | test |
|---|---|---|---|
| A lone seed was away while the run went on and was stopped. It came back, and its shorter log was the run's | Two foundings that do not know of each other are numbered by chance, and a seed lost only to a log that had had a leader | It also loses to a founding from a later ballot, and a first seed to a complete one from the same | `Quorum.ALoneSeedLosesToAFoundingThatDidNotKnowOfItWhateverTheirNumbers` |
| The repair copied a lone seed to an emptied member. With a blank one they elected a leader, and the ticks of the absent member were given up | A copy did not count as a lost log | It does until the generation has had a leader | `Founding.IsNotCompletedByACopyOfItsOnlySeed` |
| A lone seed was chosen while the nodes that had gone on in another founding were silent | Only its own members and the ones before were asked | A lone seed is in doubt while any listed node is silent | `Quorum.ALoneSeedMayHaveBeenPassedByOnAnySilentNode` |
| The repair admitted a copy of a lone seed while two old members could still vote | It did so in the round in which it first told them | It waits until every disk with a log has the generation's number | none: it takes an order of the repair that is lost |

**Cost.** After an interrupted founding, a silent node takes `--without`. A run that loses one of two seeds before its first leader waits for `resume` to found it again.
