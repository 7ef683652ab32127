# Parquet, and writing tables

**Problem.** Programs could not read Parquet, and wrote CSV by hand. A library under the ordinary check does not get far, since Parquet's own starts
threads, loads native code and reads Hadoop's configuration. Behind the API, it must still give the same bytes everywhere, and leave nothing in an object that a checkpoint can't hold.

## Which library

| option | jars | why not |
| --- | --- | --- |
| `parquet-hadoop` 1.18.2 | 20 MB, before Hadoop's own | Snappy and Zstandard are native. Its readers and writers hold streams, pools and native memory. Not run. |
| Hardwood 1.0.1 | 0.7 MB, and a jar for each codec | By its announcement, that release only reads, and decodes on a pool of threads. Not run. |
| Aircompressor 3.6 | 3 MB | Most of the added size is native code. |
| **`parquet-column`, Aircompressor 2.0.3 and JZlib 1.1.3** | **5.4 MB** | Chosen. It is all Java, and has no Hadoop. |

Apache Parquet gives the Thrift metadata, every encoder, and the decoders for the delta, split, boolean and string encodings. Ours is the framing of pages and footers, which
the library has only in its Hadoop module. JZlib has had no release for years, but it is a port of zlib, and bytes that never change are what is wanted of it. The JDK's deflater is the system's zlib, whose builds differ.

`runtime/codecs` is pure functions over arrays and records, and the API keeps all the state: a decoded page for each column, or a batch of rows. Its classes are loaded when a program first
needs them. Hashing its jars into the build's name added about 20 ms to each process's start (medians of five: 101 and 119 ms, on a busy machine, with other changes between them).

## What could have made the bytes differ

- **NaN.** The library writes a NaN's own bits, which depend on the processor. I had assumed that it made them all one, and `everyNanHasTheSameBits` showed that it does not.
- **Lists of encodings** are an `EnumSet`, **`created_by`** is a constant, and the writers come from a factory of our own, since the default one has static settings.
- **Exceptions** of the libraries never reach a program, not even as a cause. 4,000 single changed bytes in each of seven files gave the same outcome twice, in a heap of 300 MB.
- `WrittenBytesTest` holds the hashes of files that pyarrow 25 and DuckDB 1.5.1 read value for value. It has run on one kind of processor only.

## Speed

Milliseconds for 20 million rows in Snappy, from `bench/tables/run`. The machine had three to six times more work than cores, and DuckDB's own time for plain doubles was
37 in some runs and 190 in others, so only large differences mean anything.

| step | ids | dictionary | decimals | with nulls |
| --- | --- | --- | --- | --- |
| DuckDB | 167 | 75 | 179 | 140 |
| the cursor, with the library's Snappy | 413 | 176 | 452 | 296 |
| `numbers`, which copies a page in one loop | 360 | 141 | 376 | 201 |
| a Snappy decoder of our own | 243 | | 302 | |
| that decoder with its checks, and the previous page's arrays reused | 222 | 105 | 372 | 167 |

The library's Snappy took over half of the samples for ids, so commit 59c33ec3 replaced it for reading. It was taken out again: the gain on decimals did not hold up, and
with the library and reused arrays `numbers` takes 371, 103, 388 and 191, which is about twice DuckDB's time at worst.
The library's decoder for
runs of indexes was never timed: it takes a call for each value. Zstandard is still the library's, and is where the target of twice DuckDB's time is missed, by up to 3.8 times.
A native decoder is the next thing to try there, since reading has only one right answer.

## Splits

A split holds no bytes, and `only` cuts the file down for it, so that a file can later become a name that objects read by range. A Parquet split carries its part of the footer, which is
therefore read once. A CSV file is cut by one pass on one core, since only that can tell a line break within quotes from a row's end, and it gives exact lines for messages. That pass
will not keep up with many cores. Cutting at guessed line ends, and checking each guess from the split before, was not built.

The records inside a file and a split are hashed into histories as any others are. A change to their names or components changes the receipts of programs that send them.

**Sharing.** The API now writes to its caller's arrays and keeps them. The check needed no change, since it shares a constant or a value only through uses that it knows. `TablesShareNothingTest` tries each way.

**On real nodes,** `rollup` over 20 million rows gave DuckDB's totals, and the reference's bytes and receipt, on four node processes of which one was killed.
