# Tables without addresses

**Problem.** A program's tables were the JDK's `LinkedHashMap`: ordered by insertion, but hashed by address wherever a key
held an enum or an array, and repaired after each copy. An independent review got two answers from them in three ways.
The JDK's tree bins break ties by address, which a `compareTo` unlike `equals` shows, and so does an `equals` that counts
its calls. And the repair hashed keys again, which found a changed key and ran the program's code. Of twenty programs
that we then wrote, seventeen gave a second answer or not the one required (`BrokenKeys`, `TravellingKeys`).

**Options.** Only the last was built; the case against the others is reasoning.

- *Refuse keys that break their contracts.* No check can see that a list will be changed later.
- *Patch the JDK's `HashMap` with an agent.* It would cover every table, but also those of an application that embeds
  Idem, including the ones that are already filled.
- *Derive a renamed copy of `HashMap` from its bytecode,* with another hash and tie-break. It would be the JDK's behaviour
  exactly. But an array has no stable hash to give it, so a map keyed by arrays would become one long chain.
- *Keep entries in arrays, without nodes.* Snapshots would have a third fewer objects, but a `Map.Entry` that the program
  holds would have to follow its slot through every compaction.
- *Write the table.* `StableMap` extends `LinkedHashMap` for its type alone. It hashes by `Hashes`, keeps each hash for
  good, and sorts a long bucket by hash, `compareTo` and age. Keys that have only an address go in a separate index,
  where no program code runs and which a copy leaves out. `StableTablesTest` compares it with the JDK's, step by step.

**Measured** on a shared 32-core VM under a load of about 40, one thread, SerialGC. Each of 100,000 keys is merged, read
twice and iterated over, and half are removed. Nanoseconds a key, the best of 40 rounds in each of four JVMs:

| key | `LinkedHashMap` | `StableMap` |
| --- | --- | --- |
| `Integer`, consecutive | 51 | 51 |
| `Long`, scattered | 110 | 100 |
| `String` | 60 | 59 |
| `Double` | 110 | 103 |
| `LocalDate` | 42 | 44 |
| record | 37 | 35 |
| one of five enums | 19 | 13 |
| `List` of two | 70 | 73 |
| two numbers packed in a `Long`, some 200 to a hash | 407 | 226 |
| comparable record, some 30 to a hash | 265 | 156 |
| array | 109 | 178 |
| making and reading maps of four keys | 17 | 18 |

Dates first took 105 ns, because `Hashes` looked up their package by name each time. A map of five million small records
snapshots to the same 155 MB as before. Warm, it is written in 4.7 to 7.7 s (5.4 to 6.3 before) and read in 1.9 to 2.4 s
(2.4 to 3.2), which under that load is no difference in writing.

**Costs.** Each map carries the unused fields of its superclass, some 25 bytes more than before. A list of arrays as a
key used to hash by their addresses, and now hashes by its length, as a record of arrays always did. References and byte
buffers would have met the same fate, and were given stable hashes. `sorted().distinct()` now hashes, where the JDK
compares neighbours. A table's capacity decides when a bucket is sorted, so both executors must decode into the same.

**Sending was a second cause.** The guess was that trees were safe, since they use no address. But reading a `headMap`
runs its comparator. One that is inconsistent made a view yield more or fewer elements than its `size()`, and the
receiver decoded the wrong words. One that called the receiver was an error only in the engine. And the wiring's arguments
were read again by each executor, outside any object. Now both executors count and refuse alike, and the wiring reads its
arguments once (`ValueCopy`, `LivelyCollections`).
