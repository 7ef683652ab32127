# The longest log was on a seat that was not yet in

**Found by** an independent review, in its model of the control group.

**How it showed.** In the simulator, the leader of three died while a fourth seat was coming in, and only that had its last entry. Nobody was elected.

**Cause.** The new seat needed the vote of one that had not heard of it, and refused the shorter logs of the others.

**Fix.** It [sends its log to the others](longest-log-on-a-leaving-seat.md).

The model then showed a loss beside it. A survey's floor left out an incoming seat, so as not to name a log that nobody could be elected for. But the leader may end the change, commit an entry with that seat alone,
and then go back to an old disk. Now that such a log can be passed on, the floor includes it. The case of `HandshakeRepliesTest` that demanded the lower floor demands the higher.

**Test.** `RelayedLogTest.aFourthIsComingInOfWhichOneFollowerHasHeard` on Ratis, `OpenGroupBugsTest.aLeaderMayFallWhileOnlyANewSeatHasItsLastEntry` and `HandshakeRepliesTest.anIncomingSeatRaisesTheFloor`.

**Cost.** After a power cut in such a moment, the election takes 3 s longer.
