# A recovery was advised to a group that had a leader

**Found by** the founding of a cluster on 499 machines, and then by reading.

**How it showed.** A node that was about to become a voter logged that the group had no leader, and named `idem cluster recover`. A leader was at work, and busy with joins.

**Cause.** The node had just been given an empty replica, and had yet to be answered by the leader. That replica named no voter, so its survey asked nobody, found nobody silent, and took the voters' folders for lost.
Three more cases were of that kind:

- A replica that is being filled passes through the voters of the past, whose nodes have no replicas now.
- A voter kept its last advice for clients after the missing nodes had answered, or one of them had been elected, until the leader answered it.
- A client that gave up on a busy leader always named the command.

**Fix.** Only a node that is among its survey's voters advises, and its advice ends with a survey that suffices or shows a leader. A voter that follows a leader says so, and the client then advises trying again.
A client adds no advice of its own to a voter's.

**Test.** Four cases of `NoLeaderReporterTest`, and `BusyLeaderTest.aClientThatALeaderLeavesWaitingIsNotAdvisedToRecover`.

**Cost.** None.
