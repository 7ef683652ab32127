# A retry with a key was refused for what only a new run needs

**Found by** a tester.

**How it showed.** The twins' workers had gone after a confirmed run. A repeat of `submit --confirm --key K --out DIR` exited with 2, since confirming takes nodes for twins, and fetched nothing.

**Cause.** The client asked for those nodes before it looked at the key. By reading, it also required a node of its own build, and uploaded the program and the input again, which full disks refuse.

**Fix.** If a run has the key, the client skips all three, and sends only the hashes. The leader compares them as before. If the run has just been deleted, the submission goes on as a new one.

**Test.** `KeysTest.aRetryNeedsNeitherNodesForATwinNorAnUpload`. Each of its two parts failed without the fix.

**Cost.** None.
