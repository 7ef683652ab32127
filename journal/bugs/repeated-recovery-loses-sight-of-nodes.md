# A recovery that was run again left running nodes out

**Found by.** A tester of the operator's tools and the clients.

**How it showed.** With no first node left, a recovery was interrupted just after the nodes had entered the new era. The same
command then made a group of one, and named the two other nodes nowhere.

**Cause.** A node that enters an era sets its seats aside and starts afresh, so it no longer knows the others.

**Fix.** Before it moves any node, `idem cluster recover` notes those that answered in the cluster's folder, and asks them again
until a recovery has ended. A second try from another copy of that folder must still name them.

**Test.** `RecoverCommandTest.aRecoveryAsksTheNodesThatAnUnfinishedOneHadBegunToMove`. It begins with the note, and does not
interrupt a real recovery.

**Cost.** One small file.
