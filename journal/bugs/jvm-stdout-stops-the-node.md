# A node did not start if the JVM printed to standard output

**Found by** a review of the journal.

**How it showed.** With `JAVA_TOOL_OPTIONS=-verbose:gc`, `idem node` ended with "Could not find or load main class [0.005s][info][gc] Using G1".
Such output also broke the processes for spot checks and for wiring a run anew, and an agent that logs JSON broke both clients.

**Cause.** Five kinds of process answered their parents on standard output, which the JVM and its agents share. The check's process and the clients skipped text between messages, but not inside one.

**Fix.** Each such JVM gets its parent's pipe as descriptor 3, and its standard output goes to standard error (`OwnOutput`). The launcher does that for `NodeJvm` and `idem serve`, and a node for its own processes.
The clients read standard error apart from the answers. Nothing parses the standard output of a twin's wiring or of a local node.

**Test.** `NoisyJvmTest` starts a node through the launcher with such an agent, and asks it with both clients. `NoisyChildrenTest` has the node's three processes, of which two failed.

**Cost.** A node needs `/bin/sh`, and starts it with each process.
