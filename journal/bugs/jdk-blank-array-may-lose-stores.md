# A loop lost its stores beside a sine, or the text of a zero

**Found by** a search for what [an earlier fix](jit-loses-stores-beside-an-empty-text.md) had left open.

**How it showed.** `for (...) { marks[i] = 1; sum += Math.sin(angle); }` left a `double[]` at zero once it was hot, if the angle was small and the same throughout.
So did a cosine and a tangent. With a `byte[]`, so did `String.valueOf(amount)` and `"" + amount` for an amount of zero.
A real node gave the wrong answer for `Double.toString` and `Float.toString`. It has sines and cosines of its own, but the wiring and `reference --fast` use the JDK's.

**Cause.** [The same fault of C2](jit-loses-a-store-beside-an-allocation.md). These methods begin by making a scratch array that they need only for other arguments. C2 moves the test of the argument out of the loop, and the array is left with no use.

**Fix.** `jvm.options` keeps those methods from being inlined, along with `DoubleToDecimal.split` and `String.join`, which have the same shape but were not seen to fail.

We listed the places in `java.base`'s usual packages, the engine and the rewrites' support that make a blank array of a constant length, and read those that a hot loop could inline.
We also ran about 150 calls of the JDK, each in a hot loop that marks six types of array. Only those above failed once the program was rewritten.

A tester of that fix tried 321 more shapes of call. Two failed in a plain JVM, though not on a node: `read()` of a program's own `Reader` at its end, and `HexFormat.formatHex` of no bytes.
The first also failed once rewritten, with more inlining. Both are now on the list.

That is no proof. The fault also takes an array whose length is only known to be small, such as `new int[n & 3]`, and the list leaves those out. We know of no flag that cures it but `-XX:-UseTLAB`, which sends every allocation through the JVM's slow path.

**Test.** `MiscompiledTest.norDoesAScratchArrayThatTheJdkLeavesUnused`, of which four loops of five were wrong. The tangent failed only with more inlining.
In `norDoesOneForNothingToReadOrFormat` the reader's loop was wrong, and the other was not.

**Cost.** A real call for each of those methods, which was not measured.
