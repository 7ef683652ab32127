# `results --data` mixed the folders of two clusters

**Found by** a tester, as a lead.

**How it showed.** Given two clusters' folders and no run, it exited with 0, and took the run with the highest number in either for the latest.

**Cause.** It never read which cluster a folder belongs to.

**Fix.** It compares the folders' identities, and exits with 2, naming one folder of each cluster. A folder that has lost both copies of its identity is still read.

**Test.** `RunsInTroubleTest.theFoldersOfTwoClustersAreNotReadAsOnes`, which fails without the fix.

**Cost.** A script that read several clusters' folders at once must now name one cluster's at a time.
