# A recovery after a restore waited for a node that had halted the group

**Found by** a tester of the control group.

**How it showed.** `idem cluster recover` failed after a minute, and advised stopping the one disk that knew better.

**Cause.** It took the restored voters for a working group, just before that disk's join halted them.

**Fix.** A recovery that means to keep the group starts over with a new one if that halts.

**Test.** `SecondHistoryTest.aRecoveryMakesANewGroupIfTheOneThatItFoundHaltsMeanwhile`.

**Cost.** None.
