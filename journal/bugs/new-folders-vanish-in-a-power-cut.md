# A power cut could take a new data folder, with all that was synced inside it

**Found by** an independent review, from a trace of system calls.

**How it showed.** On a disk that keeps only what POSIX promises, a data folder was made under folders that did not exist yet. After a power cut it was gone. Common file systems would probably have hidden this.

**Cause.** Only the data folder's own name was synced, and not those of the folders that were made above it. Nor was the name of a new cluster's folder, which holds a local cluster's data.

**Fix.** `Secrets.createPrivateFolder` syncs the name of each folder that it makes.

**Test.** `NewFoldersTest`, which fails without the fix.

**Cost.** A sync for each new folder.
