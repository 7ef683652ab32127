# A request of over half its receiver's heap was sent for ever

**Found by** an independent review.

**How it showed.** A request of 120 MB went to a node of 200 MiB. The connection was reset hundreds of times a second, and the run neither ended nor failed.

**Cause.** A node refused such a frame by dropping the connection, which its sender took for a passing loss.

**Fix.** The node skips the body, and an `OVERSIZED` frame with the reason goes on in its place, also from a node that it only passes through. The
receiving host then counts as out of memory, so the run is dealt out again or fails with that reason. A report that is too large for the leader fails its run.

**Test.** `FrameReaderTest.aRoutedMessageOverTheLimitIsSkippedAndLeavesWordOfThat`. What the host and the leader then do has no test of its own.

**Cost.** One more kind of frame. A small node on the way fails a run that another path could have carried.
