# After a restore, each object looked at every borrowed value

**Found by** reading.

**How it showed.** Only in a test. With 200,000 objects in a shard that had each borrowed from a value of its own, their first turns did not end in a minute.

**Cause.** In each turn, `BorrowedParts` went through all the values that any object of the shard still lacked.

**Fix.** It keeps a list for each holder, asks for those once, and then looks only at the first that is missing.

**Test.** `FutureTableTest.aRestoredObjectLooksOnlyForTheValuesThatItBorrowed`.

**Cost.** None.
