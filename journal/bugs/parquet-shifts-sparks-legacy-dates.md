# Early dates in Spark's legacy calendar were shifted

**Found by** a tester of the clients and connectors, from a public report of the same fault in another reader.

**How it showed.** Spark 4.1.2 wrote 1 January of the years 1 and 1500 with its rebase mode set to `LEGACY`. Idem read 0000-12-30 and 1500-01-10, with exit code 0.

**Cause.** Such a file counts days before October 1582 by the Julian calendar, and says so only in Spark's notes in the footer, which were not read.

**Fix.** `LegacyCalendar` refuses a page with such a date, or with a timestamp before 1900, if the notes name that calendar or a Spark that had no other. Later dates are read as before.
The notes are read only when a page has an early value. Keeping the mark in the column's `Field` would have changed the splits that programs send, and so the histories of earlier runs.

**Test.** `PeersFilesTest.refusesEarlyDatesOnlyInSparksLegacyCalendar`. No file of Spark 2 or 3.0 was tried.

**Cost.** One more pass over each page of dates, and one more reading of the footer for each page with an early one.

**The far future.** Another tester found that Spark's year 290000 in an `INT96` column was read as -294554, since Spark's arithmetic wraps round when it writes. A negative Julian day is now refused. `ValueDecoderTest` fails without that.
