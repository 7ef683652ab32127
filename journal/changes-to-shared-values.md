# How the collections notice a change to something shared

**The problem.** Each task works on its own copy of its functions' captures, of broadcasts and of its rows. Plain Java has one copy, so a function that changes any of them computes something else.
Testers got [wrong totals](bugs/captured-state-in-collections.md) from a captured set, a broadcast and a join's right element, all with exit code 0. The reference runs the same code, so `verify` agreed.

**Options.** Only the last was built. The others fell to reasoning.

| option | why not |
| --- | --- |
| Give Java's answer, by running a function with state on all elements in order. | One task after another is no parallel collection, and nothing says beforehand which functions have state. |
| Refuse it in the check, as for static state. | That analysis takes all lists for one. A function that sorts its group's list would be refused as soon as any function captured a list. |
| Forbid every change to an argument. | Sorting a group's list in place is common, and is right. |
| Compare captures with a second copy. | It doubles what each task holds, and what a checkpoint stores of it. |
| Hand out read-only views. | An array has none. |
| Take fingerprints of what is shared, and carry across each shuffle which parts those are. | Chosen. |

**What is shared.** A task knows that of its captures. Of its elements it knows nothing, since their copy has already parted them. So the task before, which still has the originals, looks for parts that are twice in its output or also among its captures, and
marks them with a bit for each part of a row. A bit for a whole row or column would fail a function that changes a row's own array beside a shared one. Rows of numbers and strings have no marks, and are not searched.

A join's right element is watched whenever two left elements match it, even if both are in one task, where the answer used to be Java's. So a small test fails as the full input would.
A bucket with several segments can't know whether a later one has the key, so it watches every right element that is matched.

No table of identities outlives a call of `spi`, since a checkpoint could not hold it. The JDK's unmodifiable collections never count as shared, because a restore may part or merge them.

**Reducers.** Copying every element would be simplest, but a reducer that wears down its second argument would then silently change a copy. So it gets the element itself, and the total is copied if it has taken in a part of that.
Searching a total of thousands of entries after each element would take quadratic time, so beyond 64 members the element is copied instead.

**Broadcasts and reports** run once, and often sort a list that only they read. So the wiring notes who captures each array and `Deferred`, and tells the object which of its variables something else holds.
A first version dropped the marks at `toList`, so a report that wore down the limits of a join's rows in a plain loop was still wrong. A `Deferred` now has a second future, with its value's marks.
An `addAll` moves parts about, so if any container of a `collect` had a shared part, all but the outermost count.

**What it does not see.**

- A change that is undone before the task ends. One function alone then gives Java's answer. Two that capture one array have a copy each, so a flag that one sets for the other can be missed. Small captures are
  therefore also compared after the 1st, 2nd, 3rd, 5th and 8th element, and so on. A flag that is set for one element in thousands, and cleared by the next, can still slip through.
- Two actions each start from the sources, so neither sees what the other does to the elements of `from`. They have no order in which plain Java could run them.
- An `empty` of `collect` that makes a container with something in it counts once for each task, as in a parallel stream. Adding two empty containers to find that out would fail sound programs, such as a mean that divides by its count.
- Once a value has left the collections, [its copies share nothing](bugs/sent-values-differ-from-java.md).

**Cost.** Not yet measured.
