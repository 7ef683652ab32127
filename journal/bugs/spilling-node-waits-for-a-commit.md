# A node that spills can still stop its objects for a commit

**This is open.** It costs only time.

**Found by** an independent review of a limit in `SpillTest` that had been raised by an eighth. The backlog peaks at 1,064,000 bytes, where objects stop at 1,048,576. Without spilling it peaks at 1,181,424, so the raised limit said little.

**Cause.** Each spilled batch leaves a record in the heap, which only a commit frees. While spills are cached, `UncommittedBytes.isHalfFull` asks for a commit only once the room is full, and so only once the objects have stopped.

**Tried.** Asking at seven eighths, three quarters or half of the room gave the same peak. The test fills its room in about 220 ms. Asked for at half, the call came 100 ms later, and the commit about 100 ms after that.
An earlier question may well help a real heap, which fills far more slowly, but that has not been measured.

Charging a log that has spilled 4 bytes for each batch, in place of 48, passes the test. That was only a trial, since the records still took their room. To make it true, a log would keep its batches' ends in arrays of ints.
That was not built: it changes the path of every batch, for the sake of an option that is off by default.

**Test.** `SpillTest.norDoLongerOnes` has the first limit. `logsOfEightTimesTheLimitStopNoObject` holds the node to it until eight times as much is on the disk.
