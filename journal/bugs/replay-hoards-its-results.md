# A replay kept all its results in memory

**Found by** a tester of the fixes to flow control and replays.

**How it showed.** After one kill, a shard that had published 300 MiB since its checkpoint filled a node of 128 MiB. The run was dealt out again, and then finished.

**Cause.** It came with [holding results until a replay has caught up](replay-disagrees-unnoticed.md), which had no bound.

**Fix.** At first a shard held back a sixty-fourth of the heap at most, and let the oldest be saved. [Now](replay-misleads-other-shards.md) it drops those that are saved
already, and past that bound leaves the bytes of new ones to the store.

**Test.** `HeldBackTest.aReplayDoesNotKeepAllThatItPublishes`.

**Cost.** See that entry.
