# Jars that lie, and wiring that never ends

**Problem.** The check runs a stranger's static initializers and wiring. It must end with one clear line whatever they do,
and Java has had no way to stop a thread since `Thread.stop` went.

**Options for loops.**

- *A second JVM that can be killed.* The wired objects would have to be shipped back before the reference could run them.
  Not built.
- *Abandon a daemon thread.* Enough for the command, which exits, but a test suite would lose a core for each such
  program. It remains the fallback for a loop that never leaves the JDK, such as a huge `BigInteger.pow`.
- *Polls* at method entries and backward jumps, through a `MutableCallSite` whose target is empty until a thread is
  overdue. Chosen. They go only into the check's own loader, so the engine's classes have none.

The guess was that such polls are free. They are not quite: the reference executor shares that loader, and `tree` with
`below` at 60 million took 55.1 to 57.0 s of CPU with them and 52.7 to 53.5 s without (three runs each, 8 processors). On
all 32 cores of a busy machine the wall times were 3.6 to 3.8 s against 2.8 to 3.3 s. Bear that in mind when the
reference is used as a yardstick. Wiring `flood` showed no difference beyond noise (0.92 to 1.21 s against 1.00 to 1.06 s).

**Memory.** The error is caught on the check's own thread, after the frames that held the memory are gone. In a 512 MiB
heap, a wiring that fills a list got its one line in 3.9 s, and one that creates objects without end in 6.3 s.

**Jars** are unpacked once, against their checksums, within limits on bytes, entries and nesting. A jar's copy of a JDK or
API class is ignored rather than refused, because jars that bundle the API are common, and the copy is never loaded.

**Fuzzing.** `scripts/fuzz` ran Jazzer for 241 s: 82,428 inputs, with no crash, hang or sanitizer finding. Mutating whole
jars mostly tests the checksum, so an input that starts like a class file is put into a sound jar instead. Of the 511
inputs in its corpus part-way through, 32 were accepted, 395 refused and 84 rejected as unreadable or unverifiable. The
smallest of each of the 15 kinds of failure is replayed by `ProgramSourceTest`. The oracle is weak by construction, since
the check turns any exception into an error: fuzzing shows that it ends, not that what it accepts is deterministic.
