# An interrupted wait hung on a silent server behind `--out`

**Found by.** A tester of the clients, by reading.

**How it showed.** The interrupted command stayed, and went on with all its uploads. The clients gave it up after five seconds, and replaced its process once that was idle.

**Cause.** There were two. `Transfers.map` used the JDK's `mapConcurrent`, which ignores an interrupt until the stream has ended. And an answer's body was read on the caller's thread,
where an interrupt does not close a socket, so a server that fell silent in the middle of an answer held it for 30 s.

**Fix.** Each request runs on a virtual thread from end to end, and `Transfers.map` cancels its steps. The other users of `mapConcurrent` run in a node, or in a submission, which is interrupted by ending its process.

**Test.** `TransfersTest.anInterruptEndsTheStepsThatWaitAndBeginsNoMore` and `BucketTest.anInterruptEndsARequestToASilentServerAtOnce`.

**Cost.** One more virtual thread for each request.
