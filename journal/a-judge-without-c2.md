# A judge without C2

**The problem.** Three nodes saved [a wrong sum](bugs/jit-misses-a-counters-wrap.md), and `idem verify` called the run identical. The reference shares no execution code with the engine, but it shared the compiler.

**Options for `verify` and `reference`.**

| option | verdict |
| --- | --- |
| Exclude the program's methods from C2 by a directive | An independent review tried it. C2 still inlines them into their callers, and seven of eight faults stayed. |
| Turn C2 off in the running JVM | A test that calls the command in its own JVM would lose C2 for good. It was later chosen for the JUnit extension. |
| Start a second JVM from the command | Two starts, and streams and signals to pass on. Not tried. |
| Have the launcher start the JVM with `-XX:TieredStopAtLevel=1` | Chosen. |

So `--fast` is read by the launcher, and the command reports what its JVM really has. A first version said that on standard error, which made every successful run noisy. It is now part of the summary.

**The reference was at first six times as slow,** not two to three: 108 to 126 core-seconds on `small` with 4,000 samples, against 17 to 20 with C2. Every method and loop of the program polls a call site, so that a stuck
wiring can be stopped. C2 compiles that to nothing, and C1 does not. Without C2 a poll now reads a flag, which gave 38 to 50. Raising `C1MaxInlineSize` and `C1InlineStackLimit` gained nothing more: 15.3 and 16.3 against 15.9, with 1,000 samples.

**The switch for a cluster** is the variable `IDEM_C2`. It reaches the client's wiring, `idem node` and local nodes alike, and systemd and Slurm hand it on. A line in the cluster's folder would be harder to forget on one machine,
but the launcher would have to find and read that folder before it starts a JVM. Passing on the parent JVM's own choice was rejected, since a test in a JVM without C2 would then silently start nodes without it.

**`simulate`, `demo` and the JUnit extension** at first kept C2, and [now do without it too](bugs/judges-that-share-c2.md).
