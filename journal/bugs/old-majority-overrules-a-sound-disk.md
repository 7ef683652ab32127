# Two old disks of three won over a sound one that was answering them

**Found by** an independent review.

**How it showed.** The sound voter had been given a new seat since the other two were copied. They resumed from the copies, and had it delete that seat.

**Cause.** It was asked only about its old seat, and called that lost.

**Fix.** A node answers a survey with all of its seats and its mark, as in [the revived group](old-disk-revives-an-old-group.md). The group stays closed, and the logs say which disk knows more.

**Test.** `OldDisksTest.twoOldDisksOfThreeDoNotOverruleASoundOneThatHasChangedItsReplica`.

**Cost.** That of the mark. The way out of this state is `idem cluster recover`.
