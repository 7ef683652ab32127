# A full disk could not write its mark after a recovery

**Found by** reading the code. It was not seen on a cluster.

**Cause.** A folder that entered a later era deleted its mark, and a node must sync a mark before it joins. If another program had taken the room meanwhile, the node stayed out, with the results on its disk.

**Fix.** The mark is written over with an empty one, so its blocks stay. The first recovery also needed room for the small file `era`, and a node that had none stopped. A folder now holds those two blocks from its start, as `era-spare`, and renames them. An empty folder, `spare`, likewise becomes the next `control`.

**Test.** `DataFolderTest`, and `FullAtARecoveryTest`, which fails without the spare.

**What stays, by reasoning.** A disk that stays full though its 16 MiB of reserve are given up still stops, if its log has runs that don't fit in its index's last block or in `starts`. To go on would lose them.

That is no bug, and it was not run. The node says what to mend, and exits with 1, on which the service's unit starts it again. Its generation is written last, so each start repeats the step until there is room. Meanwhile `results --data` reads the folder.

**Cost.** Two small files and a folder.
