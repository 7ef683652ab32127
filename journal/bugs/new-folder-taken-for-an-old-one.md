# A data folder that was just being made could be refused as another build's

**Found by** `LocalFolderTest.twoUpsAtOnceStartEachNodeOnce`, once, on an overloaded machine.

**How it showed.** One of two `cluster up` commands said that a new folder was "in a format that has no number".

**Cause.** It looked for the format's mark, found none, and then found that the folder had been used. The other command had made both in between.

**Fix.** It looks in the other order.

**Test.** `FolderFormatTest.aFolderThatAnotherProcessMakesMeanwhileIsNotTakenForAnOldOne`, which fails in the old order.

**Cost.** None.
