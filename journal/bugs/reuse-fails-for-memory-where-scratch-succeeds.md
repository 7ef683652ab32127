# A what-if failed for memory, since its tapes were fed unpacked and all at once

**Found by** a tester of reuse.

**How it showed.** 200 treaties were each fed 50 tables of 800 KB, nearly all zeros. The run failed within 5 s, though it finished from scratch.

**Cause.** A batch was measured in packed words, and every object of a shard got one before any served. The queue then failed the run itself, without the step that turns to the whole plan.

**Fix.** A batch counts unpacked words, and is fed just before its object's turn. The queue fails no run, and the leader's other ways to fail one take that step too. It is part of [how caches give way](../caches-give-way.md).

**Test.** `CacheRoomTest.aShardIsFedItsTapesALittleAtATimeByTheirUnpackedSize`, and the row for smaller plans in `ShortageTest`.

**Cost.** None that was measured.
