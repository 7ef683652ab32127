# An independent review of values, JSON, nested Parquet and input in S3

**Problem.** These parts had been tried only by those who wrote them. An independent review used them on real processes, beginning from the docs.

## What was wrong

| finding | kind | now |
| --- | --- | --- |
| `has("share")` was true for a file under `share=0.5/`. The release says that a folder's name is no column, so a program with an optional column took the folder's value in place of its default. | another result than the release's | `has` tells only of the file's own columns. A program that wants a folder's column names it. |
| `month=01` was refused as a number, and so was `rate=1e-07`, as DuckDB writes it. A folder counted as a number only if printing that gave the same text. | wrong refusal | A folder is text, and is parsed when a number is asked for. |
| A table with a struct `site` and a flattened column `site.city` had "several columns that could be" that. | wrong refusal | The column at the top wins. |
| Oasis's JSON in UTF-16 was decoded as UTF-8 before `Json` saw it, and was refused as "not valid JSON". | misleading message | It is read. |
| Loops that draw normals from a `SplittableRandom` had left their vectors, also in a `Lanes.forEach`. | slower | See below. |

Left as they are:

- Oasis's settings may no longer give one name twice, of which one is `null`. The release passed over the null. The message names the member and its line.
- A Kotlin sealed interface compiled for Java 8 does not record its classes, so it is refused, as a `leaked-reference`.
- A program's `Writer` that changes the static array which it is handed passes the check. Each object changes only its own copy, alike on the reference and on nodes.

## What held

- **A new model,** with a group-by, Commons Math and Commons Lang, declared settings, a resource in JSON, `java.time`, `BitSet`, `EnumMap` and the three draws, met no refusal. It gave plain Java's bytes on the reference, and on three nodes of which one was killed.
  After an edit of the resource or a setting, `--key` was refused, and `--reuse` gave the bytes of a run from scratch. A renamed partition folder was not served stale either.
- **Copies.** `BitSet`, `EnumSet` and `EnumMap` were changed after they had come from the wiring, a reply, a shared future and a task. No other reader saw that, and the reference and two nodes agreed. So they did on Kotlin 2.2's data classes, with private fields and their own `equals`.
- **The check** refused a clock, a static write and a wait inside a program's `Writer`.
- **Files.** 51 variants of a JSON file and 46 of a `settings.csv` gave the clean file's values, or a message with the cause. Those of an `analysis_settings.json` that the release's reader accepts gave the same tree.
  6,000 random rows with structs, lists, maps and nulls at each level were read rightly, whole and in splits, from three files of pyarrow's and two of DuckDB's.
- **S3,** on MinIO. A submitter was refused another's prefix after its owner had run on it, also with `--reuse`, `--input-from`, `..`, a longer name and the bucket's root. Neither `verify` nor `archive` got its bytes. Replaced objects, plain and gzip, were read anew.
  2.3 GB of Parquet and gzip gave DuckDB's sums on three nodes with disks of 512 MiB, with a client of 512 MiB and the leader killed. No disk was seen to hold over 154 MiB.

Most of these were tried once, and have no test.

## Normal draws in kernels

These are CPU nanoseconds for a step of `scripts/bench-loops 'zig.*'`, each the best of 21 rounds, in two alternating runs on a busy AMD EPYC with AVX-512. Equal runs differed by up to a half.

| | `ziggurat`: one generator | `zigguratLanes`: one for each step | `zigguratPaths`: one for each 100 |
| --- | --- | --- | --- |
| Box and Muller's formula in vectors (`34a3c6416`) | 6.3, 4.8 | 5.2, 6.0 | 6.8, 7.6 |
| The ziggurat, with all of the loop scalar (`e55559ec0`) | 9.6, 8.7 | 17.2, 13.8 | 12.2, 14.4 |
| **The draw as a scalar operation of the kernel** | 5.3, 4.3 | 5.4, 3.8 | 6.3, 6.5 |
| The same with AVX2 | 7.4, 7.4 | 5.5, 4.2 | 5.2, 6.3 |

The draw is two pure functions of the generator's seed and gamma, which give the number and the next seed. They take the JDK's common case themselves, from its own tables, and hand the other 1 to 2% to its code.

**What failed.** Tracing the JDK's method (`47e5ee86a`) took 12.8, 9.6 and 10.1 in one run: its rare loops count as usual work, so a shared generator's loop stayed scalar.
The first form of the two functions made a `SplittableRandom` for each call, and took 10.7 to 15.2 with one generator, since nodes run without escape analysis.

A `Random`'s `nextExponential()` and `nextGaussian(mean, deviation)` still keep their loop scalar. That was not timed.
