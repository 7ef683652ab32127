# A full disk could not write its mark after a recovery

**Found by** reading the code. It was not seen on a cluster.

**Cause.** A folder that entered a later era deleted its mark, and a node must sync a mark before it joins. If another program had taken the room meanwhile, the node stayed out, with the results on its disk.

**Fix.** The mark is written over with an empty one, so its blocks stay. The first recovery still needs room for the small file `era`, and a node that has none says so and stops.

**Test.** `DataFolderTest`.

**Cost.** None.
