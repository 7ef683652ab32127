# A node that could store nothing was shown as `ok`

**Found by** a tester of the operator's tools.

**How it showed.** `blobs/`, or only its empty `uploads/`, was deleted under a running node. The node never stored anything again, and called its disk full. With that, or with `blobs/` mounted read-only, `status` showed every node as `ok`, while results stayed short of a copy.

**Cause.** Only a node's start makes those folders, and only the loss of the whole data folder restarted it. Health went by free bytes alone.

**Fix.** A node also restarts itself when one of those folders has gone. It does not just make them again, since the whole disk may have been unmounted, and it would then confirm copies on another.
A node tells `status` whether its last attempt to store a blob failed, which is shown as `disk fails`, with a warning.

**Test.** `SelfRestartTest`, with `FOLDER_OF_UPLOADS`, and `RepairerTest.aDiskSaysThatItCanStoreNothingUntilItHasStoredSomething`.

**Cost.** One more field in a node's vitals, and two looks at the file system with each probe of the disk.
