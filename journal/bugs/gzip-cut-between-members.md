# A gzip file that was cut between two members was read as whole

**Found by.** A review of the journal.

**How it showed.** bgzip writes whole members of 64 KiB, so a file whose writer was stopped ends between two. Its rows so far were read as the whole table.

**Cause.** Each member is a whole gzip file, and `Gzip` looked no further.

**Fix.** bgzip names itself in each member's header, and ends a file with an empty member. `Gzip` refuses a file whose last member is bgzip's and not empty. `TableWriter` writes one member, so any cut in its files shows.

**What can't be fixed.** Other files of several members, such as `cat a.gz b.gz` makes, have no such mark. Cut between the two, that file is byte for byte `a.gz`, which must be read.

**Test.** `CsvTest.refusesAFileOfBgzipsThatLacksItsEndMarker`, whose members are built by the test and not by bgzip.

**Cost.** A whole file from a writer that has bgzip's header but leaves out its marker is refused.

**Open** as `damaged-input-can-look-whole`. `DamagedInputTest` is expected to fail.
