# One long call held up the drain of every node of its run

**Found by** a tester of the engine.

**How it showed.** While one object summed a long stream, `cluster drain` of another node had not returned after 60 s, and that node still had all its shards.

**Cause.** Shards move only between a commit and the next call for checkpoints. The shard in the call never took its own, and nothing ended that epoch.

**Fix.** A call that has been open for 8 s while a draining node has shards is abandoned, and the next is put off until they have moved, for up to 24 s (`DrainFirst`). The 8 s double each time, so checkpoints that are only slow are still taken. Moving the shards at once from their checkpoints was the other way, but a replay would withhold results until the call had returned.

**Test.** `LongCallTest.aNodeIsDrainedThoughTheCheckpointsThatWereCalledForCannotBeTaken`.

**Cost.** A drain during a checkpoint that takes over 8 s wastes that checkpoint.
