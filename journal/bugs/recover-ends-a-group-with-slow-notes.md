# A recovery ended a working group whose notes were slow

**Found by** a tester of the control group.

**How it showed.** While the cluster's folder hung, or a sync there took 2.5 s, `idem cluster recover` replaced three sound voters, and their run failed. Other commands said that no leader answered, and pointed to a recovery.

**Cause.** A recovery judged a group by whether it gave its status in 5 s, and that reply waits for a majority's notes of progress. A note takes two syncs and may wait for the one before it, and a reply could wait for two such rounds in turn. Each round was given only 6 s.

**Fix.** A recovery asks `ConfirmGroup`, which needs a majority and no note. A note is given 21 s, which is four syncs of a disk that does not yet count as hung, also where another node passes the request on. A round that takes over 500 ms no longer holds up the next.
A command whose patience runs out asks the leader whether notes are late. If so it waits for them, and names them if it gives up. So does a recovery.

**Test.** `SlowNotesTest`, whose three cases fail without the fix.

**Cost.** The protocol has one more request. A command takes up to 19 s longer to give up on notes that hang, and a step of a recovery waits 26 s for a leader that has frozen, where it waited 5 s. A recovery can't end while most notes hang.
