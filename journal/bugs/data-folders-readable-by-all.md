# Every user of a machine could read the results, programs and state

**Found by.** An independent review.

**How it showed.** With the usual umask, each saved result was in a file that anybody could reach.

**Cause.** Folders were made with no mode.

**Fix.** A node makes its data folder with mode 0700, closes one that exists, and refuses one that it can't close or that is
shared as `/tmp` is. A new cluster's folder and each `node-n` are closed too. The Slurm script makes each node's folder anew, and
fails if the name is taken; it leaves the data behind, which may be a result's only copy. It was not run under Slurm. The
dashboard gives its page and downloads only under the secret path that it prints, since even a hash gives a short result away. Only its
metrics stay open to the machine's users.

**Test.** `LocalFolderTest.noOtherUserCanEnterTheFolders`, and `DashboardTest.anotherUserOfTheMachineCanNotDownloadAResult` and the case after it.

**Cost.** A backup job must run as the node's user, or as root. The dashboard's full address changes at each start.
