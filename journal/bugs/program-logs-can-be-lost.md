# A program's log goes with the three nodes that have it

**This was judged by reading, and no fix was tried.**

**Found by** those who [built the logs](../program-logs.md).

**How it shows.** A line is on the node that ran its object and on the next two, unsynced. Nothing copies it again, so it goes once those three have been lost or removed.

**Why it is no loss of saved data.** No client is told that a line is saved, and logs are bounded and drop lines by design. The lines are a function of the program and its input, so running it again, or `idem reference`, prints them all. Only their times are lost.

**What a fix would take.** `NodeLogs` would have to send its stored logs again whenever its keepers change, and a drain would have to wait for that. A file in `program-logs` is named by a hash, so it would also need the run's identity.
