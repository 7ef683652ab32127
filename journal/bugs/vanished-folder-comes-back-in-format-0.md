# A data folder that vanished came back as one of format 0

**Found by** the black-box checker's `disk_after_disk`, with seed 1, at `9ca014b5`. Nothing was lost.

**How it showed.** A voter's data folder was moved away under it. The node noticed and restarted, as it should. Then it refused to start, 112 times, saying that another build had written the folder.

**Cause.** In the second before the watchdog looked, the node's seat closed and the leader gave it a new one. Making that seat's folder made the data folder too, without its marks of format.
A folder with a seat and no mark is taken to be from before formats had numbers, and its records could not be read as those.

**Fix.** `VoterFolders.create` makes no seat once both the seats' folder and the node's lock are gone. `VanishedFolderTest` failed without that.
A folder that vanished just after that test was still made again, and Ratis makes folders of its own accord too. So a folder without marks now counts as old only if it has an identity or a blob.
`FolderFormatTest.aFolderThatVanishedAndWasMadeAgainInPartIsNotTakenForAnOldOne` fails without that. It sets up what the race leaves, and does not run the race.

**Cost.** A folder of format 0 that has lost its identity and all its blobs is no longer imported.
