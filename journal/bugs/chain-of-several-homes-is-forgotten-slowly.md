# A chain of large values with several homes was forgotten at one value a commit

**Found** as what was left of [the same bug in one home](stream-of-large-values-is-never-forgotten.md).

**How it showed.** Two objects took turns to add a value of 16 KiB to a history, and dropped it after every fifty. The node kept most of the 32 MiB.

**Cause.** A home must pin a value of another shard's before it knows whether anybody pins the one that names it. So each dead value held the next for one more commit.

**Fix.** Such a pin is *indirect*, and its home knows who sent it. If the commit lets the sender forget all that leads there, it withdraws the pin. The other home then forgets what it would have at that commit, and withdraws pins in turn.
No checkpoint waits for any of that, and a withdrawal that is late or lost to a restart only leaves the value for the next commit. Three things keep it safe:

- Only a future that was in the committed checkpoint goes, and only until the home takes its next, since the pins of that epoch may still be on their way.
- A withdrawal names its epoch, and undoes nothing but that shard's indirect pin of that epoch. Shards of one node therefore don't send such pins for each other.
- A shard that has a small link by name may later be sent a copy, and would name it to others, in the belief that its own pins have kept it. So it withdraws no pin of a link whose value has come,
  and treats one whose value comes later as a mere copy. A restored shard does not know what it withdrew, and so does the same with all that it has only by name.

At first only large values were unpinned, for that last reason. A dead chain then still waited a commit wherever a small link joined two homes, and the node kept 16 MiB of 32.

**Test.** `FutureChainsTest.soAreThoseThatTwoObjectsWroteInTurns` failed before. `soDoHistoriesAndStreamsOfLargeValues` has four homes extend, drop and reread one history under faults.
It fails if pins that are still needed are withdrawn, and about 10,000 further schedules of it passed while only large values were unpinned.
`DeadValuesTest.soIsOneWhoseSmallLinksJoinTwoHomes` failed until links were too. `FutureTableTest.aLinkIsNamedToOthersOnlyIfItsPinStands` has the last point.

**Cost.** More pins where several shards of a node keep values that name the same one, and a note for each withdrawal. A home walks its pinned values again whenever one loses its last pin, [up to a limit for each commit](withdrawn-pins-stall-a-run.md), so a chain of thousands still takes many commits.
The two new kinds of pin are laid out as the others, and an earlier build takes either for a reminder, so the folder's format stays.
