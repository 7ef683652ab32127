# A forbidden call in a library's initializer silently changed the answer

**Found by.** An independent review.

**How it showed.** A constant that registers itself, with a weight from a system property, was missing from the total.

**Cause.** The statement that defined it was deleted with all its effects, and only reads of that one field failed. Likewise,
an initializer that failed made only its own class unreadable, though it might have left the state of another half done.

**Fix.** A statement is left out only if it calls nothing but the JDK and reads no static field that could lead to something
changeable. Otherwise the initializer fails there. `Footprints` reads the code as it was compiled, including what lies beyond
the trap, and groups the classes whose static state an initializer could change or share. A failure makes the static fields
of its whole group unreadable, or stops the check if the group has an enum. Left as they were: the libraries of
`caching.txt`, which keep only constants and caches.

A tester then got two variants through: `Class.forName` of a class that registers itself, and `EnumSet.allOf` of an enum with a
field to set. An enum's class literal now counts as a read of its constants. If a failed initializer uses reflection, its class's
static methods and constructors throw, as they would in plain Java. Each variant has a case in the test, which failed before.

A handler could still turn the error into an answer: a library's `catch (Throwable e) { return 0; }` gave 0 where Java gives 2. Now the guard
before each handler rethrows it, as it does a machine's failure (`Unavailable`). That covers `finally`, the program's own handlers, the read of
a failed initializer's state, and whoever reads a failed task. The initializers of the libraries in `caching.txt` may still catch it. We listed
the handlers of `Throwable` and `Error` in the jars of those that are tested, and in Kotlin's. Going by their names, those that initializers reach probe for `Unsafe`, Android or a newer JDK.
An object also halts at such an error in a request that has a future. Before, it went on to the next with its work half done, and nobody need read that future.

**Test.** `CaughtTrapsTest`, and `InitializersTest`: seven ways to leave state half done, all of which gave an answer before, and two programs that
must still run.

**Cost.** A read of a library's static field tests a field that is no longer final. Not measured. The groups are by class, so
a program may now fail at a field that was in fact whole. A library that is not listed, and whose fallback would have been right, now fails where it probes.
