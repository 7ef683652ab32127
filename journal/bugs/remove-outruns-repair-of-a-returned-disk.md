# `remove` retired a returned disk before its results were copied

**Found by.** An independent review.

**How it showed.** A disk brought back 6,000 results that a recovery had listed as missing. `idem cluster remove` of its node
exited with 0, and thousands of them were lost.

**Cause.** A drain waited only for blobs whose recorded holders included the disk. A recovery gives a missing result no holder,
and repair recorded new holders only in the round that had surveyed them, a few hundred at a time.

**Fix.** A drain judges by what the disk itself lists, in a survey that began after the drain did (`DrainAudit`). Repair remembers
the copies that are not on record from round to round. A fetch of a blob with no holder at all now asks every live disk, so a
result is back as soon as its disk has joined. A disk that has lost its identity is covered in the same way. Holders are still
recorded one entry at a time.

**Test.** `LeavingDisksTest.resultsLeaveADiskThatIsNotYetOnRecordAsTheirHolder`, which fails without the fix.

**Cost.** A drain waits for a new survey, which is up to about three seconds.
