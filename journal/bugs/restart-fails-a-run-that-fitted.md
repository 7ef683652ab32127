# A run that fitted its heap failed for memory when its node restarted

**Found by** a tester of the cluster.

**How it showed.** An object with 435 MiB of state ran and took checkpoints in a heap of 1,400 MiB. After its node was killed and restarted, the run failed with "a node ran out of memory".

**Cause.** `ShardRunner.launch` builds a shard and runs its first slice in one action, which kept the builder, and so the fetched checkpoint, to its end. If a checkpoint was due in that slice, the heap
had to hold the state three times. A heap dump at the error showed this.

**Fix.** The action lets go of the builder before the slice. A restore, like a checkpoint, still needs room for the state and for all its stored layers.

**Test.** `ShardRunnerTest`.

**Cost.** None.
