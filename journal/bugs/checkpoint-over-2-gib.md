# A shard with over 2 GiB of new state failed its run

**Found by** [reading](../leads-on-answers-and-hangs.md).

**How it showed.** On one node with a heap of 8 GiB, an object filled 23 arrays of 100 MB. The run failed at its first checkpoint, with a message that named the limit.

**Cause.** All of an image's new chunks went into one blob, which is one array.

**Fix.** `ChunkWriter` cuts them into blobs of up to 1.5 GiB. Each is a layer of the checkpoint, as the chunks that are stored apart already were, so restores needed no change. A checkpoint has at most 31 such blobs,
of which up to 24 may be earlier ones. So about 9 GiB of new bytes always fit, and more fails the run with a message.

The wiring's state of one shard, the batches in flight and the deferred values are each still one array.

**Test.** `LargeImageTest`, with blobs of a MiB. It uses the new parameter, so it can't run on the earlier code. That program was run again with a heap of 9 GiB. It stored blobs of 1.6 and 0.7 GB, was stopped and restored, and gave the sum of a plain loop.

**Cost.** None below 1.5 GiB. No format or protocol changed.
