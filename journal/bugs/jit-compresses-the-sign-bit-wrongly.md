# `Long.compress` of a constant saved wrong bytes

**Found by.** A tester of the core.

**How it showed.** A hot loop that added up `Long.compress(Long.MIN_VALUE, mask)` gave a wrong sum, with exit code 0 and no fault.

**Cause.** The optimizing compiler of JDK 25.0.3 infers too narrow a range for the result, and folds it. That is most likely
JDK-8350896.

**Fix.** Calls of `compress` and `expand`, of `Long` and of `Integer`, go to plain loops (`runtime/Bits`). The rest of the JIT is
still trusted.

**Test.** `MiscompiledTest`, and `BitsTest` against the JDK's own methods.

**Cost.** Each such call takes a step for each bit of its mask, where it took one instruction. That was not measured.
