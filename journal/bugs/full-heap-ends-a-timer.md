# A moment without memory could end a node's periodic work for good

**Found by** an independent review, by reading. It was not seen on a node.

**Cause.** `Loop.every` set its next timer once, and an `OutOfMemoryError` there, which any greedy run can cause, ended the failure detector, gossip or the reports of seats.
`Router.wake` and `Connection.writeSoon` set a flag before they queued their task, and kept it if that failed. The dashboard's polling ended likewise.
Writing the tests showed two neighbours in `Connection`. The timer for frames that linger could be lost while later frames counted on it. And a socket says only once
that it has broken, so an error in `fail` left its route with a connection that never wrote again.

**Fix.** `Repetition` tries until the timer is set. The two flags are cleared again, so the next packet repeats the attempt. The dashboard shows the error, and goes on.
So is the time of a lingering write. A broken connection tries until it is closed, and its route is freed whatever else fails.

**Test.** `LoopTest`, the four cases of `FullHeapTest`, and `DashboardTest.thePollingOutlastsALackOfMemory`. The last five failed with their guards taken out.
The freeing of the route has none.

**Cost.** None.
