# A library's forbidden calls fail when they are reached

**Problem.** A review that tried 18 ordinary uses of well-known libraries saw 15 refused, mostly for code that never runs.
fastutil was given 2,898 reasons, and Jackson no verdict in 240 s.

**Options.** Only the last was built; the case against the others is reasoning.

- *A sharper analysis.* Whether `seed == null`, or a matrix is large enough for threads, is known only at run time.
- *Give forbidden calls fixed answers,* such as a clock that stands at 0. Every unseeded generator would then draw the same
  numbers in every object: one outcome, and a wrong model that nothing reports.
- *End the run, as running out of memory does.* Which results were saved by then would depend on timing.
- *Throw an ordinary error, and delete the code behind it.* Chosen. The allow-list is applied afterwards to all that is
  left, so the traps add nothing to what must be trusted, and nor does the guess at which classes are a library's.

Traps are set while the reachable methods are being found, so what lies behind one is never read. That is why Jackson now
has a verdict in 1.5 s, and fastutil in 2 to 3 s with 10 warnings, on a busy machine.

**What traps alone did not cure.** With only them, 6 of the 15 uses in `LibrariesTest` gave plain Java's values.

| cause | cure |
| --- | --- |
| Guava, fastutil and Commons extend `SimpleImmutableEntry`, the primitive spliterators, `Reader` and `Random` | allowed; `JdkHazardsTest` found nothing new |
| Commons Math seeds a generator from the clock for every distribution | it stays unseeded, and fails if drawn from |
| Commons RNG calls constructors by reflection | a choice among plain calls |
| Commons CSV takes a lock, and reads one constant of a class whose others name files | locks are removed; a constant is left out alone |
| EJML gives large matrices to threads | its own switch is held off |

We had guessed that a failed initializer could simply cost its whole class. Commons CSV showed otherwise.

The three adapters know their libraries by name, so another version, or a relocated copy, may fall back to a trap. What they
write is checked like any other code.

**Static state.** The rule on static state is [advice](static-state.md), so dropping it for all libraries would be sound. But
45 programs of the corpus break it, and packaged as libraries they would then run, and give another answer than their
authors meant. A cache and a counter look alike in bytecode, so a table names the libraries that only cache, and all others
are still refused. `RefusedAsLibraryTest` calls each refused program of the corpus from another package.

**Measured.** Checking `medium` in a cold JVM took 1.23 s before and 1.26 s after, the means of 24 pairs on a busy machine, where
single runs took from 1.0 to 1.6 s. So a cost of 2% is not ruled out. Twelve of the uses also ran once from a jar on two node processes
with another locale, compiler and identity hashes, and gave the reference's bytes and receipts.

**Weaknesses.** A library that caught `Throwable` could turn a trap into a fallback, and so give one answer that was not plain
Java's, until [no handler saw one](bugs/trap-in-an-initializer-is-silent.md). A library with a cache that is not in the table is refused, with no way for its user to vouch for it.

## JSON
Binding libraries need reflection and concurrent maps, so `idem.api.data.Json` binds records itself. It is added to the program as the collections are, so its maps are the stable ones, it can be suspended, and only
`spi/RecordTypes` is trusted. A member for which a record has no component is refused, unlike a table's other columns, since a misspelt optional member would otherwise pass unseen.

Gson's tree needed a line in `caching.txt`, and subclasses of `Writer` for its `toString`. Those brought a hazard that `JdkHazardsTest` did not find: `PrintWriter` interrupts its thread if a writer throws
`InterruptedIOException`. Its replacement now hides that. org.json's writer also sets `Writer.lock`, with which objects could block each other, so its `toString` still fails. Jackson's tree needs its `ObjectMapper`, and does not work.
