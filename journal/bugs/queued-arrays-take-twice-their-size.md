# Queued arrays took twice their size, and spills hid that

**Found by** [removing spills](../spilling-the-logs.md#removed). `HostSettings.of` gave a quota for them, and the simulator spilled wherever there was one. Real nodes did not.
So four tests that meant to use a real node's settings ran with spills, and one of them failed without.

**How it showed.** In `OpenMemoryBugsTest.aStateOfAQuarterOfTheHeapCanBeTransposed` the fullest node held 40.4 MB, where 37.7 are safe. With spills it had passed by 45 KB.
The old build gave the same peaks once its quota was 0, so the removal changed nothing.

**Cause.** A large block has a page of its own, and the pool had only powers of two. An array of 128 KiB and its few words of header took 256 KiB. So 10 MB of queues took 20, and the node counted 10.

**Fix.** The pool has four lengths for each power of two, and a block's own page is the least of those. Scratch space still takes powers of two, since it is given back at once, and fewer lengths find more spares.
Room for a header in each power of two would have mended this program alone. Counting the whole page would not have lowered the peak, since the logs' room was already at its least.

| MB on the fullest node, with seeds 1 to 8 | least | most | over 37.7 |
| --- | --- | --- | --- |
| with spills | 28.2 | 40.5 | 3 |
| without | 34.4 | 43.9 | 7 |
| **without, and with the fix** | 31.0 | 39.2 | 1 |

**What is left.** Five seeds of twenty are still over, by up to 1.8 MB, each while an image of 6 to 8 MB is being stored. That is within the 4.2 MB which `MemoryGuard` excuses as about to be freed, and 43.9 was not.
Measured again as the guard counts, without what a commit would free, seeds 1 to 20 peaked at 26.3 to 35.4 MB. So the guard would stop none of them, though six were over 37.7 MB in all.

**Test.** That case is unchanged, and peaks at 32.4 MB. `BlocksTest.aLargeBlockHasAtMostAQuarterMore` is new.

**Cost.** A large block finds a spare page less often, and one that grows word by word is copied more often. The 420 schedules have the same traces as before.
`transpose` with 16 bands of 181 rows, 40 rounds and no sweeps, on two nodes and four cores of a busy machine, took 32.0, 30.5 and 32.5 core-seconds, in turn with 33.6, 32.2 and 31.3 before. The main job was not timed.
