# A review of parallel collections, of kernels that count their waste, and of remembered tasks

An independent review, by a model that wrote none of them, tried the first two as they were at 053201a62. It wrote its first models from the docs alone, and read the source afterwards. All runs were on four cores of a crowded machine.
The claims table had 200,000 rows, two fifths of them for one policy.

## Parallel collections

No accepted program gave other bytes on a cluster than on the reference. These things broke. The last column is what the same programs gave with the author's fixes.

| finding | afterwards |
| --- | --- |
| A reducer that changes its first argument, as the docs allow, was given an element itself. So it changed whatever shared that element: a captured array, a broadcast, a join's right row. One sum was 0 where a plain loop gives 200,000. | Right since 68adad467. |
| A reducer with captured state gave other bytes with another `withWorkers`, since each worker opened it once. | Equal since 68adad467. One that computes with identity hashes still varies, and the docs say so. |
| A join of 6 million rows, half with one key, ran two nodes of 384 MiB out of memory with `withMemory` at 32 MB. Without the hot key it passed, and with heaps of 1 GiB too. | It passes at 384 MiB since 0a9347ecf, with the reference's bytes. Its sum's last digits changed with the segments. |
| A key that is a record with an array gave 1,568 groups for two keys. | The run fails and says why. |
| `filter(seen::add)` with a captured set kept 45,624 rows of at most 3,000 keys. The docs warned of it, but there was no `distinct`. | There is one, which the review did not run. The idiom is still accepted. |
| A row that its record's constructor rejected was reported without a file or a line. | Both are named. |
| A broadcast that is no value was reported without its class. | The class is named. |

What held:

| part | what was tried |
| --- | --- |
| Answers | A join with a roll-up, a left join's counts, a stable descending sort, a generic helper for the top three and two sums agreed with plain loops in Python. The roll-up's sums were within 3 parts in 10^15 of the exact ones. |
| Cuts and settings | A model with 14 results gave the same bytes from one file, from twelve uneven CSV and gzip files with an empty one among them, and with 3 workers and 4 MB. It also ran on an empty table. |
| A killed node | That model ran from two Parquet files with groups of 777 and 100,000 rows, with 5 workers and 3 MB, on three nodes. One was killed after 20 s. Twelve results had the same bytes. The other two print a decimal, whose scale Parquet had changed. |
| Keys | Null, enums, optionals, records, a record with its own `equals`, equal sets and lists of different classes and orders, `BigDecimal`s of different scales, both zeros and two NaNs all grouped as `equals` says. |
| A library | Commons Math's percentiles of groups, and a seeded distribution for each element, ran on the reference with no refusal. |
| Shared broadcasts | Functions and reducers that change a broadcast gave the same bytes on two nodes as on the reference. |
| Files as people save them | Of 70 variants, 34 gave the clean result, 34 were refused with the file, line and cause, and two had lost data on purpose. |
| Static state | Four programs that change a constant through a function, an element, a container or a reducer were refused. |
| The check | Sixteen more probes. A capturing function was led to `Idem.task` through a list, a constructor reference, a bound method, an inherited method, a record's accessor and an exception's field. A reference was hidden in a capture, an erased list, a future and `from`. Others were a clock in a row's constructor, a class of the program's in `idem.api.data`, a call of `spi.Columns`, a wait in a reducer and two publishers of one result. Those were refused. A reference in an erased capture of a task's `Fn` passed the check, and halted its sender when it was sent. |

The join without a hot key did not finish on two heaps of 192 MiB within 250 s, or within 200 s on a second try, which had one recovery that nobody had caused. It was still advancing both times. At 384 MiB it took 102 s.

## Loops

Fourteen loops ran on one node with AVX-512, and on one with `-XX:-UseFMA`, which turns kernels off. All six runs gave the same bytes. The figures are milliseconds of the worker thread's CPU, as medians of three runs of each, made side by side.

| loop | scalar | vectors |
| --- | --- | --- |
| years until ruin | 1,437 | 335 |
| the first logarithm over a bound | 651 | 548 |
| Newton's method for a rate of return | 624 | 478 |
| a sum that throws after about ten rows | 3,301 | 3,280 |
| a long branch in one row of 2,000 | 1,795 | 662 |
| Collatz steps, which stay scalar | 722 | 753 |
| `indexOf` in 5,000 ints, with the hit among the first eight | 720 | 1,351 |
| a series that stops at a small term | 422 | 145 |
| a layer that fills after a few losses | 817 | 273 |
| rejection sampling with rare long waits | 700 | 444 |
| logarithms, three in ten of them NaN | 608 | 673 |
| an inner loop that would never end after a `break` | 308 | 133 |
| a Poisson quantile | 598 | 134 |
| trial division | 573 | 680 |

So the loop compiler can still make a program slower. The short search took 1.9 times as long in all three runs, which is 14 ns more for a call of four or five iterations. The review did not find out whether that is only the cost of asking a resting kernel.

Five more loops change between short and long runs while they store into arrays and fields, draw from a shared generator, and throw for a bad index or a division by zero. With AVX2 and with AVX-512, their sums, arrays and
generator were those of the reference. Nothing hung.

## Remembered tasks

These were tried at bbe6e97e8, on three node processes. The review read how keys are made, and then edited a program. Each edit was submitted with `--reuse`, and its results and receipt were compared with the reference's.

**One edit gave a stale answer,** with exit code 0. The JVM initializes an interface before a class that implements it only if the interface has an instance method with a body. An interface and its implementor each took a number from a static
registry. Adding a default method that only the report called swapped their numbers, but no task could reach that method, so the keys stayed. Since c9d8df0d8 the key covers this, and the same edit gives the right answer.

What held:

| part | what was tried |
| --- | --- |
| Code | An enum's order, a sealed interface's record, the order of a reply's components, a new override, a hidden static method, a hidden field, `compareTo`, a constant comparator, a new `hashCode` or `toString`, an initializer that takes an identity hash, another package's method and table, and swapped or renumbered lambdas. Each changed a result, and each run was right. Moved lines kept every hit. |
| Collections and files | A row's constructor and `toString`, a broadcast, a captured number, a table and a named file edited at the same size, and a declared decimal mark. |
| Refusals | A stack trace can't be read, and the wiring can't set a static field, so neither reaches a task. |
| Logs | Forty tasks that log were computed again, and the reusing run's log had their forty lines. |
| Faults | A job of 4,800 tasks, half of which depend on a setting, had the bytes and receipt of a run from scratch in each case. A node was killed or paused as it reused, and one was killed as a base was submitted. Cache files had bits flipped, were cut short or were replaced by others. The caches were removed, and a base was deleted, seconds after a submission. |
| Options | `--audit`, `--confirm`, an unknown base and another submitter's base reused nothing, and said why. `--key` refused other settings. `verify` agreed with a run that had reused. A sweep gave the same bytes and receipts with and without reuse. |

The faults were timed by the clock on a crowded machine, so some may have come before the run's first task. Only the kill during reuse is known to have caused a recovery. Disputes, S3 input and two releases of a real library were not tried.
