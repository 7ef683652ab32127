# A copy of a pattern or a date formatter gave other answers

**Found by.** An independent review.

**How it showed.** `\p{InBasicLatin}+` matched nothing after the wiring had copied it, and a restored formatter printed Showa
for Reiwa.

**Cause.** The JDK compares Unicode blocks and chronologies by identity, and `SentinelHolders` did not list them. The search
in `JdkHazardsTest` missed the first, and a wrong verdict excused the second.

**Fix.** `JdkConstantsTest` searches for them, and allows no verdict. It requires a number for every final static field that
is compared by identity or that an allowed method returns, for every constant of a class that is compared so, and for each
part of such a class that two objects built apart have in common. It reads the code that programs reach, and that of all
parts of objects built for every charset, block, script and calendar. It found 22 more holders, among them that of
`Duration.getUnits()`. It also found that the charsets of the module `jdk.charsets` were copied field by field; they are
values now. `ZoneOffset.getRules()` is refused, as `ZoneId.getRules()` was: a program could do nothing with its result but
compare it. Left: static fields that are not final, such as the patterns that `Scanner` makes when first asked.

**Test.** `JdkConstantsTest`, and `Singletons` in the corpus. All four of the first, and `UnicodeBlocks`, failed before.

**Cost.** Each process initializes up to 22 more classes of the JDK when it loads its first program. Not measured. The
numbers of constants in images change.
