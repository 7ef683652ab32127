# A pattern still left out some packed parts

**Found by.** A tester of the fixes for tables.

**How it showed.** `claims-*.csv` passed over `claims-2.zip`, `claims-2.csv.gzip` and `claims-2.csv.tar.gz`, with exit code 0.

**Cause.** `TableFiles` knew too few endings, and Windows drops `.csv` when it packs a file.

**Fix.** It knows the endings of the common packers and of Hadoop's codecs. An archive with no inner ending is refused if its name differs from a part's only in its numbers, so that `photos.zip` does not stop `*.csv`.

**Test.** `TableFilesTest.refusesWhatWouldLoseOrDoubleRows`.
