# A run with a full backlog ran one slice of one shard in each epoch

**Found by** fresh schedules of `SchedulesTest`, in 1 of 4,320.

**How it showed.** `./idem simulate braid --set seed=5 --seed 330481500341023` said that the run was stuck in epoch 261. Epochs went on
committing, but no request was served for ten minutes.

**Cause.** There were two.

- The shard that has filled a node's backlog is the one whose turn empties it after a commit, and it runs its objects in that same
  turn. When one slice filled it again, no other shard ever found room. Here a source ran in every epoch, and the merger for which
  120 KB of requests waited never did.
- That queue had cut the limit of 5,195 bytes to a quarter, which is less than the page of 2,048 bytes that one batch took. So every
  slice needed a commit of its own. With only the first cause mended, the run was still judged stuck, in epoch 486.

**Fix.** Shards that wait for room keep their order. Once one has waited through two commits, those that began to wait in a later epoch
stay paused until it has run its objects. Nobody runs while the backlog is full, as before. Queues and images no longer cut the room to
less than one largest page, 256 KiB, or the whole limit if that is less. This second part changes nothing where the limit is 1 MiB or
more, as it is on any real node.

**Test.** `FlowControlTest.theShardThatFillsTheBacklogDoesNotStarveTheOthers` for the first cause, and
`aDeepQueueLeavesRoomForMoreThanOneSliceInAnEpoch`, which is that seed, for the second.

**Cost.** A shard that gives way may wait for the host's next tick. Not measured. No format or protocol changes.
