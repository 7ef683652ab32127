# A paused worker held its runs up for 30 s

**Found by** reading, as the price of [waiting for a silent worker](one-large-object-takes-node-after-node.md).

**How it showed.** A server's attached worker that gets SIGSTOP, while the server runs on, keeps its shards for 30 s. Any other paused node loses them in a second or two.

**Cause.** The leader can't tell such a worker from one whose heap is full, whose shards must not go on to fill another.

**Fix.** The server can tell, since the worker is its child. It reads the worker's state from Linux twice a second, and kills one that has been stopped, with no change to its counters, for four looks. The next life then takes the shards, as after any kill.
A debugger's stop has another state, and is left alone. To tell the leader instead would have needed a message, and left the node without a worker until somebody resumed it.

**Test.** `TwoProcessesTest.aWorkerThatIsPausedByItselfIsReplaced`.

**Cost.** Such a pause now costs the worker's compiled code, and a server wakes twice more in each second.
