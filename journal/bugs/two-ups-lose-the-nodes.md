# After two `cluster up`s at once, `down` could not stop the nodes

**Found by.** An independent review.

**How it showed.** Both started every node, and the record of each was that of the process that had lost the race.

**Cause.** Nothing locked the folder between reading a node's record and writing it.

**Fix.** `FolderLock` is held while a cluster's folder is first written, and while `up`, `add`, `down` and `recover` start or stop
nodes. `cluster.properties` appears in one step, so that the second command never reads half of it.

**Test.** `LocalFolderTest.twoUpsAtOnceStartEachNodeOnce`.

**Cost.** A `down` waits for an `up` that is under way.
