# A search for wrong answers in the new loops, keyed totals and seals

An independent review, by a model that wrote none of the code, ran programs of its own on real node processes, from a tarball of 24b445b4c. It found no wrong answer and no wrong refusal, and one slowdown, which is fixed.

## A new user's model

Before it read any source, it wrote a model of late freight from `idem new` and the manual: 150,000 rows of CSV, two joins, `groupBy`, `reduceByKey` of decimals, and Commons Math, Text and Lang, shaded into the jar.
The manual lists only the first of those. The check accepted the model at the first try. On three nodes it was run again with `--reuse` after edits of a setting, of each table and of the code, and `verify --fast` found all five runs identical.

Three things were left at the time. The first is now in the manual, and the second now names the option, unless a node runs the wiring:

- `libraries.md` does not say how to get a library into the jar, and the new project's `pom.xml` has no plugin for that.
- A misspelt `--set` is refused at `settings.csv:2`, although the input has no such file.
- Each `submit` and `verify` repeats the warning about two calls in Commons Math that the model never reaches.

## What held

| part | what was tried | compared with |
| --- | --- | --- |
| Loops | 1,350 random methods, of which 1,098 got a kernel: packed ints and floats, long division, fields of many objects, eight kinds of list, guessed classes, unrolled loops and angles. Each had 568 inputs, mostly with lengths of 0 to 70 at random offsets, aliases, nulls, subclasses, polluted lists, extreme numbers and exceptions. Kernels were eager, at both widths. | Plain Java without C2, by a hash of all arrays, fields, sums and kinds of exception |
| The same at 301e7001a | 550 more, some with draws from a `Random` | The same |
| Angles | `sin`, `cos` and `tan` in scalar code, thorough and brief, at 140 million angles. Those were near each multiple of half a right angle up to 2 million, and around each threshold. | `StrictMath` |
| Recovery | Six objects in long loops, with kernels as nodes use them. Two nodes were killed in turn, and came back with AVX2. | Plain Java |
| Keys | `reduceByKey`, `join` and `leftJoin` of 200,000 rows, with shared hashes, null, sixteen kinds of key mixed, kinds that change along the table, a hot key, NaNs and zeros. One reducer neither commutes nor spares its argument. Also in several passes. | Plain Java; and cd85a733a, for the order of keys and sums of doubles |
| Batches | 18 million requests on three nodes, in five shapes and fourteen patterns of bits, some at the edges of each encoding | The sender's own hash |
| Seals | Every cache file of `deals` and `premium` had bits flipped, or was cut, partly zeroed, shifted or spliced with another. Tapes were reported lost, and tasks were computed again. | Runs without `--reuse` |

To show that the loops' test can fail, two faults were planted in a copy of the compiler: a packed `min` that ignores NaNs and signs, and a field's load that ignores aliases. Eight of 200 methods then differed.

A loop that changes its list stays scalar, so 80 more methods went over lists, and 35 of them had a kernel and a list that was changed between two stretches of one iterator. None differed. All of this ran on one AMD EPYC.

## Keys that share a hash

Without maps, `reduceByKey` searched all the keys of a hash in turn, where the map had used a tree. That is no rare case, since a long's hash is the exclusive or of its halves.
With keys `(long) x << 32 | y` on a grid of 2,048 by 2,048, each hash has 2,048 keys.

| 8.4 million rows, one node, single runs on a busy machine | core-seconds |
| --- | --- |
| With maps, at cd85a733a | 40 |
| Without | 162 |
| With a map for all but the first key of each hash | 26 |

A better hash for longs would have changed the order of keys, and helped no other type. Keys that are not `Comparable` are still searched in turn, as they are in a `HashMap`.
