# A loop lost its stores beside an empty array of the JDK's

**Found by** a tester of [the fix for unused allocations](jit-loses-a-store-beside-an-allocation.md). Turning escape analysis off had exposed it.

**How it showed.** A hot loop that marked a `char[]`, and also went through `"".toCharArray()`, left no marks, with exit code 0. So did one with `list.addAll(Collections.emptyList())` beside an `Object[]`.

**Cause.** The same fault of the compiler, but the array that nobody uses is made in the JDK, whose code is not rewritten.

**Fix.** Every array that a program gets from the JDK is handed to `Allocations.use`. And the JDK's methods that give such arrays to its own code are never inlined, so that returning the array is a use of it:
`toArray` in `java.util`, and `toCharArray` and `getBytes` of `String`. Leaving escape analysis on, with a limit of 0 on its arrays, was tried too. It lost the stores beside an unused `new ArrayList<>(5)` instead.

Another method of the JDK or of the engine could still make a blank array of a constant length, and drop it, in a loop that stores to one of that type. [Five were found later](jdk-blank-array-may-lose-stores.md).

**Test.** `MiscompiledTest.norDoesAnEmptyArrayThatTheJdkMakes`, of which all three loops were wrong.

**Cost.** Those methods are really called. Each call of `use` takes four bytes, so a method near the JVM's limit may now be refused as `too-large`. A tester met that with a table of 6,600 rows, most of them `{}`.
