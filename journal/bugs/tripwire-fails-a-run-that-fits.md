# A run that filled under half of the heap was stopped for lack of memory

**Found by** a tester of the fix for [an object that was too large](one-large-object-takes-node-after-node.md), which caused it.

**How it showed.** With no fault, an object that kept 220 MiB, and built and dropped 150 MiB in each request, failed its run on a node of 1 GiB, in three trials of four.

**Cause.** `HeapTripwire` took any two collections in a row for a stuck heap. A young one and then a full one are ordinary. It judged the heap by the guard's last reading plus all that was allocated since,
so it counted garbage that those collections had freed.

**Fix.** It now needs five full collections, during all of which less than its reserve was allocated. Then it asks the JVM what is in use, and subtracts all that was allocated since those collections began.
Only if that is three quarters of the heap does it stop a run. A restart needs the same evidence afresh, over at least 5 s.
The one figure that is still from before is the allowance for what a commit would free. It only counts in the run's favour.

**Test.** `HeapTripwireTest.garbageThatTheCollectionsHaveFreedNeitherStopsARunNorRestartsTheNode`. Without the fix, its run is stopped and the node restarts.

**Cost.** A heap that is really stuck is found later, by three collections and the wait for the JVM's lock. The tripwire acts only under the serial, parallel and G1 collectors.

**Measured,** on a busy machine. The tester's program finished in six trials of six. The script for the object that is too large exited with 0 three times of three.
Its eleven trials filled at most two nodes each, and three of them restarted a node. With the earlier tripwire, one of eight did.
