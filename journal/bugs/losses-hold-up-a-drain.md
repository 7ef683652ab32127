# Losses held up a drain, and two smaller faults of timing

**Found by** our own reading of the runs on 499 machines.

| how it showed | cause | fix | test that fails without it |
| --- | --- | --- | --- |
| With a shard lost every second, a draining node kept its shards. | Each change of owners put the search for moves off for 2 s. | A drain's search is put off only once. | `DrainAmongLossesTest` |
| So it did for as long as replays had not agreed. | No round began while results were withheld, or in a large run with hubs during any replay. | A drain waits 3 s for that. | `LossesInALargeClusterTest.aDrainWaitsForTheReplaysButNotForEver` |
| A round of moves began after the last result, and delayed the end. | Only a commit could say that the run seemed over. | None begins once every host is idle, but for a drain that has waited 3 s. | `LossesInALargeClusterTest.norOnceEveryHostIsIdleUnlessADrainIsOverdue` |
| Checkpoints that a loss had stretched to 7 s earned a rest of 16 s. | The wait for the verdict and the recovery counted as their cost. | Such a round counts as no longer than the last, or than it was at the loss. | `CheckpointSchedulerTest.aRoundThatALossHasStretchedEarnsNoLongerRest` |

**What is left.** Hosts take up to a second to say that they are idle, and a round can begin before that. We don't know whether the one that we saw did. Most hosts being idle is no sign of the end, since that is also how an uneven run looks.
A drain still takes along the shards that are a drag, without a price, since it pays for the round anyway.

**Cost.** A drain's handovers have the hosts of a recovering run agree anew. Nothing was timed on machines.
