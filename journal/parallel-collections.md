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

## Generic helpers
The rule on `Idem.task` looked only within one method. Testing for captures when the task starts would have turned a refusal into a failure at run time. `graph/Origins` instead follows the function back through parameters, captures, fields and results,
and refuses wherever it loses the trail. The flow analysis that already exists was no use here: it is an early warning that may miss things, while the engine relies on this rule when it makes a task's function from its class alone.

A generic *interface* for an object, with type variables in its requests, is still refused. Nothing there shows what the variables stand for.
