# Parallel collections

## The problem
A roll-up took 29 lines, against 12 with parallel streams, and a group-by 19, against one in Spark. Worse, the handwritten roll-up took its groups from splits, so
it wrote 963 contracts for 960 when a row group ended inside one. Users need `map`, `groupBy`, `join`, `sort` and `reduce`, with bytes that no cut of the input can change.

Options marked *reasoned* were not built.

## How functions reach the rows
| option | outcome |
| --- | --- |
| Only functions that capture nothing, with a broadcast as a second parameter (reasoned) | It doubles every method, and settings could not be captured. |
| `java.util.function`, with every lambda a value (reasoned) | The flow analysis takes records to be anywhere, so every `Function` would reach every call of `apply`, and programs that pass today would get `cannot-wait`. |
| Functions in the workers' state, and no tasks (reasoned) | The wiring would copy anything, also a `Comparator`. But nothing could be remembered by task, and a function's state would show how many workers there are. |
| **Own interfaces, whose lambdas the check turns into records** | Neither executor changed. The wiring's existing rule refuses a bad capture at submission. The price is that `Function.identity()`, `Comparator` and `Collectors` can't be passed. |

## How the bytes are kept from the cut
An exact sum would fix doubles, but not a user's reducer. A fold from the left matches a plain loop, but can't combine before a shuffle. So the brackets are fixed by what is logical: rows' numbers in the whole
table, and keys' hashes. Blocks that followed splits, with only the brackets by row, would still have shown the cut to a function with state. So a block is read from wherever its rows are. That needed the Parquet
reader to pass over pages without decoding them, or a file with one row group would have taken quadratic time.

Files are ordered with numbers as numbers. In plain order, the same rows in twelve files would have come with `part-10` before `part-2`.

Buckets are ranges of hashes, and a worker has every n-th. So neither the workers nor the passes show in the order or the brackets, and both can be settings that a user changes freely.

## Larger than the heaps
A program can't know the heap, and the wiring can't know what a `filter` or a reducer leaves. So the first pass tries everything, drops buckets when it must, and weighs them all. Later passes are planned from those weights.
Passes multiply along a chain of shuffles, and the default of 512 MiB is too little for a large machine and too much for a tiny one. Both would go if the engine could keep a bucket on disk, with no change to the API or the bytes.

A sort needs samples before it can shuffle. Sampling by a pass of its own would run an expensive stage before it twice, so the rows are held by block in between, at the price of one more copy.

**A wrong guess.** I took it that a join's hot key would only need its tasks shared out. With 7.1 of 40 million rows on one key, three heaps of 700 MiB ran out, whatever the setting: the bucket was held, joined up and sorted, three copies in all.
Now the left rows go in segments, and a bucket that is too large is joined as it arrives.

## Placement
**Another wrong guess** was that the engine would spread the workers. It cuts the objects into stretches in wiring order, so each stage sat in a third of the shards, and the roll-up used 2.4 of 4 cores. Declaring the stages in turns would not have helped,
since a first stage's workers are kept with the driver, their only sender. The partition now deals workers out over all shards. That alone took the roll-up from 152 s to 87 s.

## What an independent review found
- **A reducer that changes its first argument gave wrong sums** if elements shared an array, as when each row maps to an entry of a broadcast table. The first element had been the accumulator. It is now copied, by the executor's own encoding, so that collections keep their kinds.
- **A reducer with state showed the number of workers,** since each worker opened it once. Each reduction of a pile now takes a new copy. Running those in tasks would also hide identity hashes, but copies a large container three more times for each task.
- **A record with an array in it made every row its own group.** The first key of each class must now equal its own copy.
- **A hot key of wide rows still filled heaps of 384 MiB,** since a segment had 524,288 rows. It now has 65,536, and tasks run ahead from one segment into the next. Six million rows, half of them with one key, then passed on two such heaps in 55 s. The timings below are from before that.
- **A captured map of `Deferred`s lost its comparator,** since the wiring rebuilt it. The slots are now put into the copy that the driver receives, in place.

## First timings
These are single runs on four cores of a shared AMD EPYC, with one node and a heap of 8 GiB. The later ones ran beside a load average of 100, so their core-seconds say more than their seconds.

The roll-up has 10 million rows in 2,000 groups, a broadcast of 16 MB and a container of 18 MB. Its wiring is 8 lines and its class 12, and it gives the bytes of the handwritten one.

| roll-up | parallel streams | Idem by hand | collections |
| --- | --- | --- | --- |
| As written; whole command | 34 s, 129 core-s | 80 s, 295 | 91 s, 327, with 64 tasks |
| With sums of uniform draws for its gamma variates; on a running node | 42 s, 124 | 47 s, 152 | 57 s, 175, with 64 tasks |
| The same, with records made 1,024 at a time | | | 67 and 66 s, 182 and 180: no gain that the noise lets show |
| The same, with 256 tasks | | | 68 and 56 s, 207 and 187 |

So the target of 1.1 times is missed twice over. Most of the first row's gap is there without collections, and goes when the model stops calling `log`, `pow` and `nextGaussian`. The collections add 23 to 35 core-seconds, of which the target allows 13 in all.
In a profile, reading took 1.3% of the samples, sending 1.5%, copies for tasks 1%, checkpoints 4.7% and the rest outside the model 7%. The collector paused for 3.8 s, with 3.8 GB live: each of 32 workers has a half-done task with its own broadcast, argument and container.

256 tasks stay, though they cost more. They have eight groups each, so an edit to 1% of the groups would repeat 8% of the work and not 27%. The tasks decide the brackets, which can't change later, while their cost can.

| 40 million rows, of which 7.1 million have one key; second run on a node | parallel streams | collections |
| --- | --- | --- |
| A sum | 1.0 s | 6.9 s, 13 core-s |
| Sums of doubles for 963,439 keys | 4.2 s | 9.0 s, 23 |
| A join with a million rows, and a sum | 2.7 s, with a shared `HashMap` | 19 to 23 s, 39 to 45 |
| That join on three heaps of 700 MiB, with 256 MiB of memory | | 132 s |

All gave the answers that NumPy did. These seconds include hashing the input.

## A second profile
These are single runs of the same roll-up, on four cores of a machine whose load was 30 to 65. Runs of one build differed by about 15%. Parallel streams took 28 s and 102 core-seconds.

| change | whole command, and the node's core-seconds | kept |
| --- | --- | --- |
| The JDK's ziggurat in place of Box and Muller's formula, with the kernels' `log` and `exp` in scalar code | 65 s and 231, from the 91 and 327 above | yes |
| A task may poll 4,096 times between looks at the clock, as an object may, in place of 256 | 57 s and 188; those looks had been 5% of the samples, so some of this is noise | yes |
| A task with a large argument keeps its turn for up to a second (`2cc5205e6`) | 62 s and 194, though 3.1 GB were live at most in place of 4.6 | no |

The ziggurat is the JDK's own bytecode, loaded again with `StrictMath.exp`, so the roll-up now has plain Java's bytes. Loops that draw normal numbers from a `SplittableRandom` then no longer ran in vectors, until [a review](everyday-and-data-review.md#normal-draws-in-kernels) measured and mended that.
In a loop by itself, `log` went from 7.8 to 6.4 ns and `exp` from 13.9 to 8.2, beside `Math`'s 6.0 and 4.1.

**A wrong guess** was that strict arithmetic and the JVM's options explain the rest. On 320 groups, plain Java took 18.8 core-seconds, and 19.1 with both. The handwritten Idem program took 31. That is the price of being suspendable: polls in
the model's loops, and the resumed copy of its long method, whose loops are entered in the middle. Moving the loop into a method of 2,048 turns gave 26. The collections add 10 s of the collector's pauses, most of them while the old generation first grows.

**Group-by and join.** Maps of boxed keys were a third of the group-by's samples. `d55b79144` found keys by open addressing on the places that rows carry, sorted by radix, joined without a map for each key, and gave large tables fewer tasks. On four cores and 30 million rows
the group-by went from 20 to 17 core-seconds, and the join from 18 to 20. But fewer tasks changed the brackets. Without that part, on 32 quiet cores and 100 million rows, second rounds took 7.1, 7.2 and 8.1 s against 5.4, 7.3 and 7.5, and the join
10.0 to 11.9 against 8.8 and 10.5. Other changes lay between those two commits, but no gain showed, so it was removed. What is left is spread out: a fifth is reading, much of it unpacking a page again for each block in it, and each row is copied about ten times.
Each submission also pays for a client's start, the check, and compiling the collections again with the program.

## What the next speed needs
None of this changes the API or the bytes.

1. A task's argument should name a filled future, which a node decodes once. That removes the copies of broadcasts from tasks and checkpoints.
2. The engine should keep buckets on disk, in place of passes.
3. A block should be read a column at a time, and not unpack its row group's dictionary again. Snappy was 29% of the first sum's samples.
4. Keys that are primitives should be hashed, sorted and combined without boxes.
5. A hot key's left rows still pass through one worker, and one object encodes each result.

A join that broadcasts a small right side would be faster still, but would give another order, so it must be a method of its own.

## Generic helpers
The rule on `Idem.task` looked only within one method. Testing for captures when the task starts would have turned a refusal into a failure at run time. `graph/Origins` instead follows the function back through parameters, captures, fields and results,
and refuses wherever it loses the trail. The flow analysis that already exists was no use here: it is an early warning that may miss things, while the engine relies on this rule when it makes a task's function from its class alone.

A generic *interface* for an object, with type variables in its requests, is still refused. Nothing there shows what the variables stand for.
