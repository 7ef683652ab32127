# Killed commands left a folder or addresses behind

**Found by** [a newcomer's trial](../newcomer-trial.md), and [a review](failed-add-leaves-its-address.md).

**How it showed.** After `kill -9` of `idem run`, its cluster's folder stayed in the temporary folder, and nobody was told. An interrupted `idem cluster add` left addresses at which the next `up` started nodes.

**Cause.** Only the command itself cleaned up.

**Fix.** A command locks a mark in its temporary folder, and the next to make such a folder deletes those of its user and host whose marks are free (`TemporaryFolder`). That covers the scratch folders of `verify` and of `--out s3://` too.
A cluster whose run has begun may have the only copy of saved results, so it stays, as after Ctrl-C. Each later `idem run` names it, and says how to fetch the results.

`cluster add` notes its addresses in `adding`. Whoever next starts nodes from that folder strikes off those that never opened their ports. Any other may have a replica, and stays a member.

**Test.** Both cases of `KilledRunTest`, and `LocalFolderTest.soDoesOneThatIsKilled`. All failed without the fix.

**A regression.** At first the mark lay in the folder that gathers the results for `--out s3://`, so every such command refused it as not empty. `BucketOutTest` and `ArchiveTest` showed that in the full suite, and a tester found it too. A `ScratchFolder` now lies beside the mark.

**Cost.** One listing of the temporary folder. Folders that earlier builds left have no mark, and stay.
