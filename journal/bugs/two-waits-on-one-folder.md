# One of several waits for a run failed if they shared a folder

**Found by.** A review of the clients, after which the manual had a caveat.

**How it showed.** One command exited with "another process is fetching it". Another called a result foreign that its rival had just written, and advised removing it.

**Cause.** A large result had one draft, with a lock. And a command listed the run's results before it listed the folder, so the folder could be ahead.

**Fix.** A command that finds the draft locked begins one of its own. `KnownResults` lists the results again whenever the folder, or the prefix in S3, has a name that it does not know.
Waiting for the other's draft would save a download, but a stopped process would then hold up every other.

**Test.** The last two cases of `ChunkCopierTest`, and `DraftLockTest.aSecondCommandOfAnyProcessGetsADraftOfItsOwn`.

**Cost.** Commands that fetch one large result at once each take its room until they end.
