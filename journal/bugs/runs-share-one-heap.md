# Runs share one heap

**This is a limit of the design, which [the manual](../../docs/memory.md) states. No fix was tried.**

**Found by** [an audit of the promises](../auditing-the-promises.md).

One run can leave others, and the node's replica, short of memory. The JVM has no limit for a part of its heap, so only a process for each run would end that.

Three lasting harms that came of it have been fixed: [a disabled class](full-heap-spoils-a-class.md), [restarts without end](two-runs-restart-a-node-without-end.md), and
[a run that takes node after node](one-large-object-takes-node-after-node.md).
