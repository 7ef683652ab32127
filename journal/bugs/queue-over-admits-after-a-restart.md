# The queue let runs in while others were being recovered

**Found by** [a check of the promises](../promises-at-6548448e.md).

**How it showed.** After all nodes had restarted, five queued runs began while six were still being recovered.

**Cause.** The queue judges by the nodes' heaps and cores, which are empty and idle until lost shards have been restored.

**Fix.** `RunQueue` disregards the load while a run has shards on a lost node, or has made no commit since its recovery. It does so for at most 30 s, so that a run that waits for a disk does not stop the queue.

**Test.** `QueueTest.heapsThatAreEmptyOnlyUntilARunHasBeenRecoveredLetNoOtherIn`.

**Cost.** After the loss of a node, a queued run may start up to 30 s later. After a longer recovery too many may still start, and some then go back to the queue.
