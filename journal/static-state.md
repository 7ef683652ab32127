# Each object has its own static state

**Problem.** A process loads a program once, so objects that happen to share it also share static fields, and no
checkpoint holds them. Lookup tables, `values()` and the compiler's own switch maps are static arrays, so mutable types
can't simply be banned.

**The first answer was an analysis,** which follows a "shared" mark from static fields to every write, and refuses the
program. It costs nothing at run time and names the line. But it is only as good as the call graph and the table of the JDK's
effects, and [each review](attack-on-the-check.md) found gaps in them, which were closed with more rows. Then an independent attack
found six more programs that passed and gave two answers: through a callback that the graph lacked, a sink that a constant kept,
a cast between interfaces, and a view that a `TreeMap` caches. Our wrong guess had been that such a table could be finished.

**Options.** Only the last was built; the case against the others is reasoning.

- *Stop a write when it happens.* Most writes happen inside the JDK, whose code is not rewritten, so this needs the same table.
  It would also stop a library that fills a cache, as Commons Math and Guava both do.
- *Hash the constants at each checkpoint, and fail if they changed.* A change that is undone in time still shows in results.
- *Run the initializers again for each object.* Enums' constants must stay shared, and they may hold anything that an initializer
  made. Every object would also pay for computing every table.
- *Run them once, and let each object copy what it uses.* We had rejected this because 40,000 objects would hold 40,000 tables.
  That is cured by sharing whatever is shown to be frozen, and there a gap in what we know costs memory instead of an answer.

**How.** Running code can get at a constant in only two ways: from a static field, or from a field of an enum's constant.
`rewrite/StaticAccess` redirects every such instruction, so no call graph is involved. After initialization, `heap/Sharing` looks at the
actual objects, and groups the fields that lead to the same changeable one. An object copies a whole group at its first use,
which keeps aliases without a table of identities in each checkpoint. Whether a group has been copied is all the state of
initialization that there is.

Final fields show that most objects are frozen, but say nothing of arrays and collections. For those, `rewrite/ReadOnlyFields` proves that
a field's value is only read. The proof belongs to the field, not to the array: if another field exposes the same array, both are copied.

**Initialization order** is fixed rather than analysed. Refusing cycles would refuse `static final Shape UNIT = new
Circle()` in `Shape`, so every process runs all initializers first, by class name.

**The analysis stays, as advice.** A static counter now has one answer, but not the one that its author meant, so it is still refused
where it can be seen. What only served to make the analysis sound is gone: holding constants against their generic types, searching them
for references after the wiring, and cloning a number format at each use. The analysis is what now stands between a library and its caches.
It gave 13 reasons against a program on Commons Math 3.6.1, and 53 against one on Guava's immutable collections. In a scratch build without it, and without the
allow-list, both gave plain Java's bytes on the reference and on two nodes, and passed `simulate`.

**The call graph follows instances.** By types alone, `workers.forEach(Worker::start)` looks like a wait under the JDK's
frame whenever `start` waits, and one waiting `Function` condemns every stream. So the check follows each class's
instances, and marks what the wiring returns as a reference, on which a call is only a send.

**Measured** at `138e3d9` and its parent, alternately, on a busy 32-core machine.

| | before | after |
| --- | --- | --- |
| `medium` on two nodes, core-seconds: mean and range of eight runs | 83.8 (79.7 to 88.7) | 83.8 (77.4 to 89.6) |
| checking `medium`, seconds | 1.8, 1.6, 1.5 | 2.2, 1.5, 1.6 |
| a billion dependent reads of a shared table on the reference, seconds | 4.0, 4.1 | 4.1, 4.6 |
| the same, of a table that the object has copied | 4.1, 4.6 | 5.5, 5.8 |

The main job declares no static table, so it should pay only for one more slot in each object's snapshot.

**Weakness.** A large table that is returned from a method, or is otherwise beyond the proof, is copied by every object that uses
it, and nothing warns of that.
