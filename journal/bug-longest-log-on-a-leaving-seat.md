# The longest log may be on a seat that cannot be elected

**This is open.**

**Found by** an independent review, in its model of the control group.

**How it shows.** In the simulator, one of two voters is being removed, and has just logged that. Both lose power, and the leader comes back without the entry. There is
never a leader. Nothing is lost, and `idem cluster recover` is the way out.

**Cause.** Ratis lets no seat stand once its own log says that it is leaving, and the other seat's log is behind the floor. A seat on its way in can be stranded likewise.

**Fix.** Not tried. It needs a way to copy a log without electing its holder.

**Test.** `QuorumTest.aSeatThatAloneHasLoggedItsOwnLeavingDoesNotStopTheGroup`, which is expected to fail.
