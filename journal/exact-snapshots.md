# Exact snapshots

**Problem.** A restored object must behave as if it had never moved, and programs supply no code for it. Kryo and Fory
both change a `HashMap`'s order, and any copy that goes through a collection's API loses live iterators and views.

**Choice.** Copy every object field by field, breadth first, naming classes and ordering fields by name. Only what
belongs to the JVM is treated apart: static objects by number, enums by ordinal, classes by name, the JDK's hidden
lambdas by a recipe read from their constant pool, and exceptions without their backtrace. A hash table is re-bucketed
only if a key's hash depends on the JVM. Other keys keep their stored hash, so a key that was changed after insertion
stays as lost as it was.

**What a second JVM found.** `ExactStateTest` restores in a JVM with other identity hashes, compact headers and
uncompressed references. A heap `ByteBuffer` passed between loaders, but read 0 there instead of 3: its `address` field
counts the array's header. It is now written relative to that header. Two more were found by reading, and then added to
the test: static objects were numbered through the buckets of enum-keyed maps, and `MathContext` hashes an enum.
`CheckedStateTest` then failed on the side that was never written: the wiring's own copy of an object lost a key that
hashed by identity. Both now share one repair, `HashTables`.

**Measured** on a shared 32-core VM under a load of about 10, one thread, SerialGC, single runs:

| state | write, first | write, warm | read, warm | bytes |
| --- | --- | --- | --- | --- |
| one graph of five objects in a cold JVM | 45-55 ms | under 1 ms | under 1 ms | 211 |
| 100,000 such graphs | 160 ms | 46 ms | 64 ms | 5.1 MB |
| `LinkedHashMap<Long, Double>` of a million, nodes in bucket order | 1,900 ms | 1,750 ms | 520 ms | 33.5 MB |
| the same, nodes in linked order (kept) | 1,300 ms | 1,050 ms | 770 ms | 32.0 MB |

The map also fits a 256 MiB heap, at 1.2 to 2.3 s. The guess was that linked order would be three times as fast. A
profile puts most of what remains in the first touch of each node reached through a bucket, and in the identity table:
cache misses, presumably. Rebuilding the buckets on reading would avoid many of them, and is untried.

**Known limits.** The repair found a changed key again, and could run a program's `hashCode`. Programs now have
[tables that need none](tables-without-addresses.md), and it is kept only for those inside the JDK's own objects. Boxes
lose their identity, which the check hides. One checkpoint holds at most 2 GiB of new bytes.
