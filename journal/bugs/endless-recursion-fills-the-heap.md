# An endless recursion fills the heap before the stack

**This is judged to be no bug.**

**Found by** [a check of the promises](../promises-at-6548448e.md). A recursion that starts a task in each frame failed for lack of memory and not of stack, and nodes restarted twice.

**Evidence.** Such a program keeps a frame and a future for each level, so it needs both without bound, and the message names the one that ended first. A small one was run once on a node of 444 MiB. It failed
after 18 s with `the program ran a node out of memory`, and the node did not restart. Where nodes do restart, [their restarts now add up](one-large-object-takes-node-after-node.md).

By reasoning, a smaller stack would only move the border, and would take away depth that the manual promises.
