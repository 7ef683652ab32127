# `cluster up` on a client's copy of the folder began a second history

**Found by.** A tester of the operator's tools and the clients.

**How it showed.** With the cluster down, `up` on a copy of `cluster.properties` exited with 0, and the next submission was run 1
again.

**Cause.** `up` formatted the founders whenever the file `founded` was absent.

**Fix.** A new cluster's folder is given a `FoundingRight`, which is stamped for that very folder, and is used up by the first
`up` or `idem node --found`. Without it, `up` formats nothing, and refuses a folder that has no node's data.

**Test.** `LocalFolderTest.aCopyOfTheFolderDoesNotFoundTheClusterAgain`.

**Cost.** A folder that an older build wrote, and that was never started, must be made again.
