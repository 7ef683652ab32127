# A class that was first used on a full heap stopped a node for good

**Found by** `SharedTasksTest.norDoTheyFailTheRunIfTheyFollowSmallOnes`, which hung once.

**How it showed.** The tasks had filled the heap when `ResultList` was first used, so its initializer failed. The only voter then failed at the same entry every few seconds, with `NoClassDefFoundError`, and the run never ended.

**Fix.** `RunState` initializes that class, before any run begins. No test provokes the moment.

**Still open.** By reasoning, any other class can fail so. A node that meets such an error should start its JVM again.
