# Idle connections without the key stopped a cluster from saving

**Found by.** An independent review.

**How it showed.** Beside 700 silent connections, a node that may open 512 files saved nothing.

**Cause.** A node accepted any number of connections, and gave each 20 s to greet.

**Fix.** `Strangers` keeps at most 2,048 that have yet to greet, or a quarter of the limit of open files, and drops the oldest. A
flood can still crowd out new connections, so the manual asks for a firewall.

**Test.** `AdmissionTest.theOldestOfTooManySilentCallersIsDroppedAndATrueOneGetsIn`.

**Cost.** None that was measured.
