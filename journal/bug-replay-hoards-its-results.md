# A replay kept all its results in memory

**Found by** a tester of the fixes to flow control and replays.

**How it showed.** After one kill, a shard that had published 300 MiB since its checkpoint filled a node of 128 MiB. The run was dealt out again, and then finished.

**Cause.** It came with [holding results until a replay has caught up](bug-replay-disagrees-unnoticed.md), which had no bound.

**Fix.** A shard holds back a sixty-fourth of the heap at most, and lets the oldest go. One that knows that it has diverged still saves nothing.

**Test.** `HeldBackTest.aReplayDoesNotKeepAllThatItPublishes`.

**Cost.** On a faulty machine, so long a replay may save results before its run fails. That is part of the open `replay-misleads-other-shards`.
