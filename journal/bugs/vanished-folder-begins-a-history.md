# A running founder whose folder was emptied led an empty history

**Found by** an independent review.

**How it showed.** The founder's seat closed, opened again as a group of one in its old term, and had the two sound voters delete their seats.

**Cause.** Opening a seat made its folder again, and a lone seat's fence was lowered before anybody looked at what it had promised.

**Fix.** Opening fails if the folder is gone. A seat that has lost what it had synced counts as lost, even alone. No node deletes a seat for a history that lacks its mark.
A node whose data folder has vanished restarts itself as a new disk, and a restart no longer repeats `--found`.

**Test.** `SecondHistoryTest.aLoneReplicaWhoseFilesVanishStaysClosed`. The restart has no test of its own.

**Cost.** None.
