# A method whose name ends in $resumed gave a wrong result on a cluster

**Found by.** An independent review.

**How it showed.** A sum under a stream was 0 on a node.

**Cause.** The engine took the method for the bottom of the stack, and pre-empted it under the JDK's frames.

**Fix.** Resume copies and saving methods have a dash in their names, which Java can't spell, and a program's method with
such a name is refused. So is a class in the package that stubs call, one that is named like a generated class, and one that
is named like `Strand`, `Dispatcher`, `Continuation` or `Watchdog`. Other classes of the engine are not reserved.

**Test.** Two cases of `UnusualCodeTest`, which failed before.

**Cost.** Saved frames name their copies in another way.
