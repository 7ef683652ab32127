# A checkpoint of many idle objects that kept a shared value could not be read

**Found by** a tester of the core.

**How it showed.** 40,000 objects each kept the value of one future, as the manual advises, and were then idle. After a kill or a move, the run failed: "the image is not being read as it was written".
No wrong result was seen on a cluster. But in the test's small image, a graph was silently read as null.

**Cause.** Each section of an image numbers its classes afresh. The writer forgot all numbers but that of the stand-in for a shared value's class, so a later section used a number that its reader gave to another class, or to none.

**Fix.** `GraphWriter.forgetClasses` forgets that one too. The writer's other tables were compared with the reader's, and all are cleared on both sides.

**Test.** `ImageTest.aSharedValueIsFoundAgainInEverySection`.

**Cost.** A byte for each such section. Checkpoints don't pass between builds, so no format changes.
