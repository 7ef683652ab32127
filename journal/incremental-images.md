# Incremental images

**Problem.** The main job holds 640 MB in 800 arrays, little of which changes between checkpoints, and checkpoints may
take 15% of its time.

**Choice.** Large arrays are cut at fixed offsets, and the stream of small objects where its content says. A chunk is
named by its XXH3-128 hash and stored only if no blob of the chain has it; zeros are not stored. New chunks of arrays
are copied once, straight into the blob. The writer first kept the longest run of recent blobs that was at least half
live, and now [chooses among them](what-checkpoints-cost.md). Tracking writes instead of hashing would need a barrier on every array store, the JDK's too; it was not tried.

**Measured** on a shared 32-core VM under a load of about 10, one thread, SerialGC, single runs. There are 800 arrays of
100,000 doubles, and between checkpoints the next 8,000 bytes of each change:

| chunk | rest is zero | rest is random | stored each time |
| --- | --- | --- | --- |
| 32 KiB | 102-123 ms | 112-116 ms | 26 MB, at times 52 |
| 8 KiB (kept) | 110-132 ms | 129-135 ms | 13 MB, at times 20 |

A first image of 640 MB of random numbers takes 790 ms, and reading it 280 to 400 ms. With 32 KiB chunks, 51 MB of
unchanged arrays took 18 ms and 6 kB. Unchanged small objects are still visited: 100,000 graphs take 46 ms and 0.9 kB.

**Hashing in place** through a `MemorySegment` took 72 to 155 ms for the 640 MB once warm, for the hash alone, but 420 to
590 ms the first time, and can't take a `boolean[]`. Copying each chunk into one small window that stays in the cache,
and testing and hashing it there, gave the figures above with no such start. The window was kept.

**Weak.** Inserting into a large map of small objects renumbers its nodes, so most of its chunks are likely to change.
That was reasoning, and it proved true: such states are now [kept in pages](large-state.md).
