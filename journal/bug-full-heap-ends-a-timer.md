# A moment without memory could end a node's periodic work for good

**Found by** an independent review, by reading. It was not seen on a node.

**Cause.** `Loop.every` set its next timer once, and an `OutOfMemoryError` there, which any greedy run can cause, ended the failure detector, gossip or the reports of seats.
`Router.wake` and `Connection.writeSoon` set a flag before they queued their task, and kept it if that failed. The dashboard's polling ended likewise.

**Fix.** `Repetition` tries until the timer is set. The two flags are cleared again, so the next packet repeats the attempt. The dashboard shows the error, and goes on.

**Test.** `LoopTest` covers the timer. The other three have none, since nothing lets a test fail just that allocation.

**Cost.** None.
