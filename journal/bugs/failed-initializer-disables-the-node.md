# An overflow in one of the JDK's initializers failed all later runs

**Found by** an independent review.

**How it showed.** One run ran out of stack inside `Normalizer`. Every later run that used it on that node failed with `NoClassDefFoundError`.

**Cause.** Java never runs a failed initializer again, and all runs share the classes of the JDK and of Idem.

**Fix.** A shard that meets such a class no longer fails its run. Its node restarts itself, and the run recovers as from any crash. The same holds
for a full heap, for Idem's own classes, and while a program is being loaded. The run that overflowed still fails, and restarts nothing, so it
can't take one node after another with it.

The first fix showed a neighbour. The JVM reads a stack trace when an initializer fails, and so could lose `StackTraceElement$HashedModules` to the same
overflow. No failure could then be described, and the run hung. That class is now initialized in advance, and a failure is reported without its place if need be.

**Test.** `DisabledClassTest`.

**Cost.** One restart of the node, when the class is next needed.
