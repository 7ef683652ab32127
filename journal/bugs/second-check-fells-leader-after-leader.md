# The leader's check of a program brought down leader after leader

**Found by** a tester of the engine's fixes. It came with [that check](cluster-runs-unchecked-program.md).

**How it showed.** On nodes of 64 or 96 MiB, a program that inverts one matrix with EJML had run before. Now each leader that it was submitted to filled its heap and restarted.

**Cause.** The check ran in the node's own heap.

**Fix.** A node starts a JVM for each check, one at a time, with a heap of up to 2 GiB or its own size. That ends with the node. A small class with one huge method
can need as much as a library, so this is done for every program. Only nodes that are embedded in another application's JVM check there.

**Test.** `CheckProcessTest`, of the process. Only the tester's script shows the full heap.

A tester then killed that process, and a sound submission was refused. It is now tried three times (`CheckProcessTest`). One that was stopped held up that leader's submissions for good. Now a process that uses no CPU for 10 s is ended, and counts as one try (`CheckProcessTest`).

**Cost.** Every new plan waits for a cold JVM, and the leader's machine needs memory beside the node's heap.
