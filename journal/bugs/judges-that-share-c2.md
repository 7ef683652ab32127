# Three judges shared the compiler whose work they judged

**Found by** a review of the manual, which stated it as a limit.

**How it showed.** `idem simulate`, `idem demo` and the JUnit extension ran the reference with C2. A fault of C2's that Idem does not keep out would have given both sides the same wrong answer, and they would have called it right.
The check of the promises likewise judged most fresh runs with `reference --fast`.

**Cause.** Only [`verify`, `replay` and `reference`](../a-judge-without-c2.md) were started without C2, and the launcher has no say in a test's JVM.

**Fix.** The launcher starts `simulate` and `demo` without C2, though the demo's nodes keep it. The check of the promises no longer passes `--fast`.
The JUnit extension calls `OptimizingCompiler.turnOff`, which excludes every method from C2 by a directive, and then [discards what is compiled](code-compiled-before-the-flags.md). An earlier trial had excluded only the program's methods, which C2 still inlined into others.

A second process for the reference was considered, and not built. It would need the test's class loader and its `Input`, and a breakpoint in the program would no longer be hit.

**Test.** `SimulatedTestTest.nothingThatC2HasCompiledTakesPart` and two rows of `LauncherTest.itChoosesTheCompiler`, all of which failed. `WarmJvmTest.c2CanBeTurnedOffAltogether` warms a loop that no flag keeps right.

**Cost.** Long simulations take longer, and a JVM that has run a `@SimulatedTest` stays without C2. `IDEM_JAVA_OPTS=-XX:TieredStopAtLevel=4` gives it back to `idem simulate`.
`IDEM_C2=off` is still a setting of each machine, which no other checks.
