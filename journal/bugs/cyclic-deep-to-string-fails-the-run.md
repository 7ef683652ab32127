# The text of two arrays that held each other failed the run

**Found by** a tester of the core.

**How it showed.** `Arrays.deepToString` overflowed the stack, where Java gives `[1, [[...]]]`. No wrong byte was saved.

**Cause.** Its replacement compared an element only with the array that directly held it.

**Fix.** `Texts.deep` remembers every array on the way down, as the JDK does.

**Test.** `TextsTest`.

**Cost.** A small set for each call.
