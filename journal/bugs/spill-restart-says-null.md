# A restart for an unreadable spill gave `null` as its reason

**Found by** [a check of the promises](../promises-at-afab6ecf.md).

**Cause.** The file had been cut short, and the JDK's `EOFException` has no message.

**Fix.** The message names the file, and says that it is cut short.

**Test.** `SpillFolderTest.aFileThatWasCutShortIsNamed`.

**Cost.** None.
