# Faults that outpace the checkpoints stop all results

**Fixed** by [taints](../tainted-results.md): the results that the lost shard has not influenced are saved. Those of other recovered shards [still wait](replays-wait-for-the-slowest.md). No result was wrong or lost.

**Found by** [our own measurements](../million-on-64.md) of seven nodes on three cores, where replays and epochs took longer than the 10 s between two faults.

**Cause.** A replay keeps its progress only by a checkpoint. If its node is lost before each one commits, it never catches up, and [the gate](replay-misleads-other-shards.md) withholds the results of the whole run meanwhile.

**What the simulator shows.** A shard has over 10 s to replay, and is killed every 3 s. If epochs can commit between the kills, it catches up, and results come again. If none can, an unrelated object's results wait until the kills stop.

**Why it had stayed.** The lost shard can't get on if nothing that it does outlives it. The others' results could be saved only by knowing that none depends on the replay. Futures can be passed on, and shards are checkpointed whole,
so that would be a second gate, by the graph of objects, and a mistake in it would save results of two histories. It was not built, and one number for each shard later turned out to be enough.

**An attempt was undone.** The gate admitted the results of shards that had never been replaced. The open case then passed, but five cases of `DivergenceTest` failed. In four, a surviving shard saved a result that came of the differing replay.

The measurement's other symptoms have pages of their own: [the changes of leader](overload-keeps-restarting-seats.md), and [replays that filled a heap](replays-ignore-credit.md).

**Test.** `WithheldResultsTest.aReplayThatIsLongerThanTheTimeBetweenKillsStillCatchesUp` passes, and `othersResultsAreSavedThoughNoEpochFitsBetweenTwoKills` fails without the fix. `TaintTest` has the replays that differ.

[Two finer gates](../each-wait-of-a-night.md#not-built) were later weighed against the logs of 499 machines, and not built.
