# A call of `fillInStackTrace` crashed node after node

**Found by** a tester of [the fix to failures' frames](failure-report-shows-other-frames.md), which caused it. No release had it.

**How it showed.** An exception's class overrode that method to return null, and the program called it. Two nodes of three died of a segmentation fault. An overload that returned a number no longer loaded.

**Cause.** The rewrite gave the call's result to `Exceptions.made`, and the receiver to the program.

**Fix.** It swaps them, and leaves other overloads alone.

**Test.** `SameTraceTest.aProgramsOwnFillInStackTraceReturnsWhatItSays`.

**Cost.** None.
