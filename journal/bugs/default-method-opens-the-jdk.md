# A default method gave a program the JDK's forbidden methods

**Found by.** An independent review.

**How it showed.** An exception that implements an interface with a default `getStackTrace` counted 9 frames on the reference
and 24 on a node.

**Cause.** The rule for methods that a class inherits from the JDK under an interface's name covered only abstract ones.

**Fix.** It covers every virtual method of a program's interface, and judges the method that the JVM selects.

**Test.** `Loopholes.DefaultThatTheJdkOverrides` in the corpus, which was accepted before.

**Cost.** None.
