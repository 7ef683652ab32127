# Remembered replies all arrived at once, and failed the run

**Found by** a tester of reuse.

**How it showed.** One object started 1,200 tasks, and read their tables of 800 KB in order. With `--reuse` it failed on heaps of 512 MiB within seconds.

**Cause.** Each hit of a lookup was unpacked at once, whether or not anybody awaited it, and the next lookup did not wait for the reader.

**Fix.** Hits stay packed, and are unpacked a window at a time as the reader gets on. It is part of [how caches give way](../caches-give-way.md).

**Test.** `CacheRoomTest.rememberedRepliesComeAsTheirReaderGetsOn`, and the two after it.

**Cost.** Replies that nobody reads delay the end of a run a little.
