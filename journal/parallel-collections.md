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
