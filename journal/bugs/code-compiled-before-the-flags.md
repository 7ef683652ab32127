# Code that was compiled before Idem was loaded kept its faults

**Found by** [the review of C2's faults](../why-the-optimizing-compiler-stays.md), which left it open.

**How it showed.** In a JVM with the usual flags, a loop that rotates longs was made hot, and then Idem was loaded. All of the next 20,000 calls were wrong. A program could meet such code in the JDK.

**Cause.** The flags that Idem changes in a running JVM affect only later compilations.

**Fix.** After it has changed a flag or added a directive, `JvmSettings` has `CompiledCode` wait for the compilations that are under way, and then discard all compiled code. A JVM that does not allow that runs no program, and says to start it without C2.

HotSpot has no public way to discard code. Redefining a class does it only once, and not at all if an agent was there from the start, as a debugger's or a coverage tool's is; that is from our knowledge of HotSpot, and was not tried.
So Idem defines the class through which HotSpot's own tests do it, with just that method.

The first version locked only within one class loader. `OldBugsTest` loads several copies of Idem at once, of which all but one then failed to define that class, and refused the JVM. The lock is now one of the JDK's objects.

**Test.** `WarmJvmTest.whatWasCompiledWithTheUsualFlagsIsDiscarded` and `severalCopiesOfIdemMayDiscardCodeAtOnce`.

**Cost.** Such a JVM compiles its hot code again, once. The launcher's JVMs and the nodes start with the flags, and discard nothing. The caller waits for three seconds at most. If a compilation from before the change is then still
unfinished, its code may run until all such have ended, when another thread discards again. That thread gives up waiting after a minute, since a compiler whose cache is full never ends its tasks.
