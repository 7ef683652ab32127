# A class that was first used on a full heap stopped a node for good

**Found by** `SharedTasksTest.norDoTheyFailTheRunIfTheyFollowSmallOnes`, which hung once.

**How it showed.** The tasks had filled the heap when `ResultList` was first used, so its initializer failed. The only voter then failed at the same entry every few seconds, with `NoClassDefFoundError`, and the run never ended.

**Cause.** Java never runs a failed initializer again. A node restarted for that only if a shard met the error, and any other thread or future may swallow it.

**Fix.** The watchdog holds a soft reference, which the collector clears before any allocation fails. One second after that, and again after ten, `DisabledClasses` asks the JVM which classes failed to
initialize, and the node restarts if one did for lack of heap or stack. It also looks after a run has overflowed its stack. A first fix initialized that one class early, and has been removed.

**Test.** The second case of `DisabledClassTest` first uses `ResultList` on a full heap, in a real node. Without the fix no leader ever answers. `SharedTasksTest` now has a timeout.

**Cost.** Listing 3,600 classes took 137 ms the first time and 7 ms the second, and only a node that has run out does it. By reasoning, a call site of `invokedynamic` that fails to link may stay broken too; this does not find those.
