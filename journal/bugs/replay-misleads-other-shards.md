# A replay that differed had results saved before its run failed

**Found by** an independent review, as the rest of [a wider bug](replay-disagrees-unnoticed.md).

**How it showed.** With a number skewed after a crash, as a faulty machine might, a run saved results of the history before the crash and of the one after it, and only then failed.

**Cause.** Only the restored shard held its results, and only by what it had heard from its receivers. So there were six ways round:

| way | now |
| --- | --- |
| Other shards served what the replay sent, and saved their results. | The coordinator holds the results of the whole run. |
| It differed only towards a child. | The receiver keeps the doubt, since only it can tell a channel that is forgotten from one that is yet to open. A sender that forgets one says where it ended. |
| The receiver was slow. | Every host must have reported that it has no doubt left. |
| The receiver was lost too. | A restored shard doubts what its checkpoint holds, and every saved result must have been published again. |
| The results took over a sixty-fourth of the heap. | Past that, only the store keeps their bytes. |
| It differed in a future's value that was slow to compute. | A home is in doubt until it has compared each value that others have seen. |

**Fix.** After a change of owners, `ReplayGate` saves no new result until the live shards agree with all that is left of earlier incarnations: inboxes (`CatchUp`),
hashes of values (`Sightings`) and saved results. Their states are then those of one history, which has published every saved result. A value from a home that has been
fenced off is no longer taken, even from a node's cache, since it could bring the old history back after that.

It can't deadlock a sound run, since no object is ever held for it. Holding a replay's messages would deadlock two shards that need each other's, and pausing
a shard with many results would stop a replay that needs it, so neither was built. It needs no quiet run and no commit. While results wait, no new round of moves begins.
A replay that never catches up fails at the audit of the end. If that audit finds all in balance and no doubt, it opens the gate without the rounds of reports.

What is left:

- A run that is stopped while results wait does not save them.
- Results that wait are stored, so if the control group is lost then, a recovery lists them as `unconfirmed`, as it does any that was stored and not saved.
- If a replay never catches up and the program never ends, the run saves nothing more, and does not fail.
- If the store loses every copy of a result that waits, or gives none for five minutes, the run starts afresh.

**Test.** `DivergenceTest.norDoTheObjectsThatItGoesOnToCall` and the seven cases of `nothingIsSavedOfAReplayThatDiffers`, and a case of `RelayTest`.
`WithheldResultsTest` has the costs on sound machines: memory, a run that stays busy, a second crash, lost copies, and a kill every three seconds.

**Cost.** After a move or a recovery, every result of the run waits for the slowest replay, and then for two rounds of reports. That includes the wait for a checkpoint whose
holders are away. An endless object holds results up only until it has sent again what it had sent. But faults that each come before the last one's replay has caught up
now stop all of a run's results for as long as they last, where they stopped only those that depended on the replay. A value that was on its way from a lost or moved home is fetched again. Packets and checkpoints changed, and no stored format did.
A run with no fault or move sends no more packets than before.
