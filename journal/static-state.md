# Static state is frozen by analysis

**Problem.** A process loads a program once, so objects that happen to share it also share static fields, and no
checkpoint holds them. Lookup tables, `values()` and the compiler's own switch maps are static arrays, so mutable types
can't simply be banned.

**Options.** Only the last was built; the case against the others is reasoning.

- *A copy of the statics for each object.* Enum constants must stay shared, and 40,000 objects would hold 40,000 tables.
- *Trap writes at run time.* Every array store would pay, and a mistake would end a run instead of being refused.
- *Wrap static collections as unmodifiable.* It does nothing for arrays or the program's own classes.
- *Follow a "shared" mark from static fields to every write.* It costs nothing at run time and names the line.

The mark carries the field's declared type, so reading a `Map<String, Integer>` yields nothing to follow. Lookups and
views pass it straight to their results. Anything else that the JDK is given joins one heap, filtered by casts. That is
coarse, but only matters once a mutable constant is put in a container.

**Initialization order** is fixed rather than analysed. Refusing cycles would refuse `static final Shape UNIT = new
Circle()` in `Shape`, so every process runs all initializers first, by class name.

**The call graph follows instances.** By types alone, `workers.forEach(Worker::start)` looks like a wait under the JDK's
frame whenever `start` waits, and one waiting `Function` condemns every stream. So the check follows each class's
instances, and marks what the wiring returns as a reference, on which a call is only a send.

**Measured.** Checking and rewriting `catloss` in a cold JVM on a busy 32-core machine took 271 ms before these two
analyses and 329 ms with them, one run each. The other examples took 7 to 79 ms in the same JVM afterwards.
