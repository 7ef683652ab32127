# A restored voter that stayed closed flooded its log

**Found by** reading the code.

**Cause.** A voter logs what it is waiting for whenever that changes. The disks that know more were listed in the order of their answers, which changes from survey to survey, many times a second.

**Fix.** They are sorted. The list of silent nodes follows the configuration, and so was steady already.

**Test.** `HandshakeRepliesTest.theDisksThatAreAheadAreListedInOneOrderWhicheverAnswersFirst`.

**Cost.** None.
