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

**Broadcasts and reports** run once, and often sort a list that only they read. So the wiring notes who captures each array and `Deferred`, and tells the object which of its parts something else holds.
A first version dropped the marks at `toList`, so a report that wore down the limits of a join's rows in a plain loop was still wrong. A `Deferred` now has a second future, with its value's marks.

**What a tester then found.**

| find | cause | now |
| --- | --- | --- |
| After `reduceByKey` had gathered a join's rows, a `map` wore down copies of one limit. | A total's parts are copies, and had no marks. | A reducer moves parts about, so marks can't follow their places. The fingerprints of the shared originals are kept, and a total's part is marked while it has one of them. A sum of shared curves is then the total's own, and may be changed. |
| A change to an element of `from` was missed if a report or a second list held it, or if it was a `subList`. | Only the action's own functions were searched, and a view has an identity of its own. | The wiring tells that list's workers, which then mark all its elements. A view always counts as shared. All of a wiring's pipelines have one record of who holds what. |
| A report could not sort its own list of shared arrays. | Sharing was noted for a whole captured variable. | It is noted for each part. |
| A reduction went from 8 s to 117 s. | A total with one long array counted as small, and was copied whenever it took an element's short one. | After the first such copy, the elements are copied instead. |
| An accessor that nothing called was checked in any pipeline. | The collector could always write. | Only `write` makes a `RowWriter`. |

## What it does not see

Three more kinds [have since been fixed](bugs/collections-miss-some-changes.md), and marks by content have [given way to marks by identity](bugs/collections-guess-what-is-shared.md).

- Two actions on one dataset each start from its sources, so neither sees what the other does to the elements of `from`.
- An `empty` of `collect` that makes a container with something in it counts once for each task, as in a parallel stream. Adding two empty containers to find that out would fail sound programs, such as a mean that divides by its count.
- Once a value has left the collections, [its copies share nothing](bugs/sent-values-differ-from-java.md). Nor do two `Deferred`s, or an element of `from` and a capture. A change to those that lasts fails the run, and one that is undone within the task does not reach the other copy.

## Cost

These are a node's core-seconds for the second, third and fourth submission of each pipeline, in turn with 0.3.0, on one node with four cores and 3 GiB. The machine's load was over 200, so differences of a fifth mean nothing.
Every result had the bytes of 0.3.0's. They were taken before totals got their marks, which adds a look at each array or collection that a total keeps.

| pipeline | 0.3.0 | now |
| --- | --- | --- |
| 20 million flat rows, summed for 200,000 skewed keys | 10.5, 8.7, 7.5 | 9.3, 11.5, 8.9 |
| 10 million joined with 200,000, and summed | 8.6, 8.0, 6.7 | 8.9, 6.7, 7.1 |
| 3 million rows with an array each, grouped | 12.6, 12.3, 13.0 | 10.6, 12.9, 13.0 |
| 20 million arrays of 16 doubles, added in place | 5.8, 4.4, 4.2 | 9.9, 4.6, 5.1 |
| 5 million maps of one entry, merged into one of 500 | 1.6, 2.8, 1.5 | 3.6, 2.5, 3.0 |
| 10 million look-ups in a broadcast array of 16 MB | 6.2, 7.1, 6.4 | 7.3, 7.6, 6.6 |
| the same in a broadcast map of 100,000 records | 14.8, 11.4, 13.6 | 12.8, 14.3, 17.3 |

At first each task also took its captures' fingerprints at its start, and the last two rows took 1.3 to 1.7 times as long as on 0.3.0. One task now does that for the whole stage.
The maps took up to three times as long while each was copied, though a `Map.of` can't change.

### Measured again, with all the checks

The method is the same, with three cores. The load was between 50 and 200, and a neighbour on the same physical core still changes CPU time by a third, so only rows that differ by more say anything. Every result was again that of 0.3.0.
"Before" is `66f007730`, which has all the checks and none of the savings below.

| pipeline | 0.3.0 | before | now | medians, now to 0.3.0 |
| --- | --- | --- | --- | --- |
| 20 million flat rows, summed for 200,000 skewed keys | 9.8, 9.8, 8.9 | | 10.4, 10.5, 10.6 | 1.07 |
| 10 million joined with 200,000, and summed | 7.5, 6.9, 6.8 | | 7.8, 6.9, 7.3 | 1.06 |
| 20 million collected into a map of 5,000 arrays | 8.5, 7.8, 7.2 | | 7.8, 9.1, 7.5 | 1.0 |
| 40 million arrays of 16 doubles, added in place | 4.6, 3.5, 2.2 | 6.7, 4.5, 3.5 | 3.6, 2.6, 3.0 | 0.9 |
| 20 million maps of one entry, merged into one of 500 | 2.5, 2.9, 3.3 | 5.7, 5.5, 5.4 | 3.8, 6.1, 3.1 | 1.3 |
| 10 million `ArrayList`s of one number, reduced into one of 100 | 0.8, 0.8, 0.9 | 4.8, 4.0, 4.6 | 3.5, 2.5, 2.9 | 3.6 |
| 10 million look-ups in a broadcast map of 100,000 records | 28.8, 21.9, 26.6 | | 26.7, 30.1, 25.6 | 1.0 |

**The savings.** Profiles showed look-ups of a class's kind as half of a step that adds arrays, a list of each map's members as two fifths of a step that merges maps, and encoding and decoding as three fifths of a step that copies a list.
So the commonest classes are now told by `instanceof`, lists and maps are gone through in place, and arrays and lists of numbers are copied directly. They were not timed one by one. No check went.

**What stands in the way** of the row with lists is about 200 ns for each element that can change, once the total is large: a copy, two fingerprints, its weight, and a place in a table of identities. None of those is over a fifth of the profile.
Handing the reducer the element itself would save them, but an array that a later element turns out to share would by then have been added to.
