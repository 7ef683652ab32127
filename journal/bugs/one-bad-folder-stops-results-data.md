# One damaged folder kept `results --data` from the others

**Found by.** A tester of the operator's tools and the clients.

**How it showed.** The blobs of one folder in three could not be listed, and the command wrote no result at all.

**Cause.** The first error ended the reading of all folders.

**Fix.** Blobs that can't be listed count as none, and a folder that can't be read at all is left out, each with a warning. The
command fails only if no folder can be read. A recovery's inventory reads a disk in the same way.

**Test.** `OtherFormatTest.foldersThatCannotBeReadKeepNobodyFromTheOthers`, which fails without the fix.

**Cost.** None.
