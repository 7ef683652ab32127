# A hash, a comparison or a copy of an array saw a later store

**Found by** a tester of the core. The copy was found by following the cause.

**How it showed.** `same = Arrays.equals(code, wanted); code[0] = '-';` found no `char[]` equal once it was hot, and `Arrays.hashCode(state); state[0]++;` gave other hashes in every run, with exit code 0.
`StringBuilder.getChars` likewise copied a character that `setCharAt` wrote after it.

**Cause.** Some intrinsics of the optimizing compiler of JDK 25.0.3 misstate the memory that they read, so a later store may be moved in front of them (JDK-8373591).

**Fix.** Those three are off, and so are the three that copy from chars to bytes, which are built in the same way but were not seen to fail. The launcher and the nodes' options say so.
In any other JVM, `Intrinsics` sets the flag and has the compiler read it again, or refuses the JVM. A directive that only named them had no effect.
At first each class loader added a directive of its own, and the fiftieth was refused (`JvmSettingsTest.acceptsAJvmHoweverOftenItLoadsIdem`). A rewrite would not have reached the JDK's own callers.

A review of that fix found `Arrays.equals(byte[], byte[])` wrong too, but only with a store in front of it as well as after it. It is off now, and so are the three intrinsics behind `StringBuilder.indexOf`.
One of those failed in the same way when it was called directly, though not through a builder. Others fail when called directly too, and stay on: `compareTo` and the other searches read only the bytes of strings, which never change,
and the JDK branches on the result of `countPositives` before a program can store anything.

**Test.** `MiscompiledTest.aReadOfAnArraySeesNoLaterStore` and `aReadOfBytesBetweenTwoStoresSeesOnlyTheFirst`.

**Cost.** Those operations take plain loops, also in the engine, which matters for long strings and arrays. See [the costs](../costs-of-the-fixes.md).
