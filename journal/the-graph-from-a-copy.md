# The graph comes from copying each object

**Problem.** The check must know exactly who can call whom, and no two objects may share mutable data. A wiring is
ordinary Java: it hides references in lists, maps and lambdas, and hands one table to many constructors.

**Options.** Only the third was built; the case against the others is reasoning.

- *Infer the graph from bytecode.* The graph depends on the input files, so any static answer is too coarse: every object
  of a class would seem to call every object of another, and `catloss` would be refused.
- *Rebuild state through constructors and `add`.* That runs program code, loses live iterators and what lambdas captured,
  and can change a hash table's order.
- *Copy field by field at `define`.* One iterative walk gives privacy and the edges together, and what it can't reach the
  object can't reach. A shared constant keeps its identity: a copied `HashSet` whose marker value had been
  copied too would answer `false` to `remove`.

Raw access comes from a trusted `Lookup`, made through the JDK's exported `ReflectionFactory`. It needs no JVM flag and
prints no warning, which matters to someone who runs the check from an IDE. It leans on JDK 25's internals, and a new JDK
version may need a change in `RawFields`.

**Source lines cost a second run.** A refusal names the wiring's lines, which takes a stack walk for each object. The
first run takes none. Only if it is refused does the wiring run again, in a fresh loader, with the walks on. The walks'
cost was not measured.

**Refused code is wired too.** At first a refusal of the code ended the check, so a program with a clock and a race was
told of only one. Now refused methods are made to throw, and the graph is checked unless the wiring itself reaches one.

**Measured**, for `./idem check catloss` (40,000 objects, 84,189 edges), on a shared 32-core machine at a load of about 15:

| input | in the check | whole process | the same with an AOT cache |
| --- | --- | --- | --- |
| `medium`, 6 MB | 0.83 to 0.91 s (4 runs) | 1.3 to 1.5 s | 0.72 s and 1.2 s (2 runs) |
| `flood`, 44 MB | 0.92 to 2.06 s (7 runs) | 1.6 to 2.9 s (4 runs) | 1.02 s and 1.5 s (2 runs) |

The launcher makes no AOT cache: it saved 0.1 to 0.3 s a command, and cost 4.2 s and 18 MB at every build.
