# Python's client lost a relative cluster's folder once the caller's was renamed

**Found by.** A tester of the clients.

**How it showed.** `wait` said that the old path has no `cluster.properties`.

**Cause.** The client made the path absolute once.

**Fix.** It does so at each call while the caller is still in the folder in which the client was made. After `os.chdir` it uses the first path, as before, since the new folder may have another cluster.

**Test.** `test_a_relative_cluster_outlasts_a_rename_and_a_change_of_folder`.

**Cost.** One `stat` for each call.
