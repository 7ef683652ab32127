# Small results used up the inodes, and after the next election the cluster never answered

**Found by** a tester of the store.

**How it showed.** Three nodes stored small results until no inode was free. After the leader's restart, Ratis could not write its term, so none was elected. No saved result could be fetched, and `delete` could make no room.

**Cause.** Each result is a file. The store left 32 MiB for the control group, but counted only bytes.

**Fix.** `store/FreeSpace` counts a disk as full once under 2,048 inodes are free, or an eighth of them on a small one. The store, the cache of input and the spills all ask it. The JDK has no count of inodes, so it calls `statvfs`, on Linux only.
No inodes are held in reserve against another program that takes the rest.

**Test.** `FreeSpaceTest`, on a real file system with 800 inodes. It fails without the fix, and is skipped where the user can't mount one.

**Cost.** One more system call for each piece that is written.
