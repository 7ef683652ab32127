# Repair stopped looking at a disk with a few hundred thousand blobs

**Found by.** An independent review.

**How it showed.** A disk with 650,000 blobs lost a copy, and an idle cluster had not noticed 75 s later.

**Cause.** A survey had to list a whole disk in one answer within a second, and one that was late was dropped without a word.

**Fix.** `Surveys` lists a disk in pages of 10,000 hashes, each of which has ten seconds. A round of repair does not wait for a
slow survey, but takes it up when it has ended, and judges it by what was wanted when it began. A survey that fails is logged and
made again. Repair still slows down as the ledger's record of moved blobs grows; that costs only time, and was left.

**Test.** `RepairerTest.aLossIsFoundOnADiskThatTakesSecondsAndSeveralPagesToList`, which times out without the fix.

**Cost.** A disk keeps its hashes sorted. The request and its answer have changed.
