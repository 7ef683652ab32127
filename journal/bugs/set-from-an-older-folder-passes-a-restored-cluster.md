# An outdated folder let a restored cluster leave its witness

**Found by** a tester of the operator's tools, in [an earlier fix](set-archive-passes-a-restored-cluster.md).

**How it showed.** The archive had been changed, and a second operator's folder still named the first. All machines went back whole. That operator's `cluster set --archive` exited with 0, and a key then started a second run.

**Cause.** The command chose its witness as other commands do. They refuse a folder that disagrees with the cluster, and this one took that refusal for a witness that can't be used.
A relative path or an empty line did the same. So did a folder that was newer than the backup.

**Fix.** It asks the cluster's witness and the folder's, each by itself.

**Tests.** `ArchiveTest.noLineOfAFolderLetsARestoredClusterLeaveItsWitness` and `aWitnessThatOnlyTheFolderRemembersIsAskedBeforeItIsLeft` fail without the fix.

**Cost.** A folder that names an archive which missed a recovery can't change the setting until that line is taken out.
