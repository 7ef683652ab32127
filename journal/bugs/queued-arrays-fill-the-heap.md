# Arrays in requests took several times their size

**Found by** an independent review.

**How it showed.** With no fault, `transpose` ran out of memory with a state of a sixteenth of each heap.

**Cause.** A node had each block about six times while it was on its way, and the backlog counted one of those, at half its size.

**Fix.** The first three steps were not enough, and heap dumps led to the rest.

- Logs count as their pages, and a large value gets a page of its own size.
- A queue reads the block that its checkpoint sealed, rather than keep both, and drops it once it is served.
- A node's shards take large images a few at a time, each when earlier ones are stored.
- An image counts until its third copy is made or has stalled. The put had completed, but the bytes were still in memory.
- What queues and images have lately needed comes out of the backlog's limit, down to a quarter of it. Counting only what they
  hold just now was too late: the logs fill first.
- Spare pages go when the limit shrinks, and such a node stands by for no other's shards.
- `MemoryGuard` excuses up to a twelfth of the heap that a commit will free.

A log that holds only pins and other upkeep no longer counts at all. Every checkpoint sends those, so under a tiny limit they stopped a node for good.

Left as it was: a restore fetches all of a node's new shards at once unless nodes are away, and one shard's image is built whole.

**Test.** `OpenMemoryBugsTest.aStateOfAQuarterOfTheHeapCanBeTransposed`, and `FlowControlTest.pinsAloneDoNotStopANode`. The first assumed 8 MiB of state on each
node. But shards are dealt by cores, and its fullest node has 12 MiB, which was 30% of the heap. Its heap is now four times that state, as the manual advises.

That last step failed at first, with a peak of 44.5 MB against a limit of 37.7, for two more reasons. The peak is now 33.5.

- An overdraft doubled, so senders could be a whole further round ahead of a node that was waiting for a commit. Once a step would add over a 256th of the heap, it now grows by that, or by a quarter.
- A move may give a node as much as the fullest has, and that counted the queues of the moment, three times over. So a node was given half its heap in state. Queues no longer raise that limit.

**Cost.** A very deep queue takes up to three times as many stalls to be allowed, and shards with deep queues move less readily. Where queues are deep, commits come more often, and large checkpoints take longer. On a busy machine, the script's run had about 60 epochs in 288 MiB, and 35 in 1,500 MiB.
