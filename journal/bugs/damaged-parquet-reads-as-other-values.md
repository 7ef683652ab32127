# A changed bit in a Parquet file could be read as other values

**Found by.** A review of the manual, which gave it as a limit of pages without checksums.

**How it showed.** It held for `TableWriter`'s own files too, although their pages have checksums. Each of the 51,464 bits of a file with nine types of column was changed in turn, and 79 of those files were read as other values.
One bit made a decimal of 1.25 into 125, and another moved a date to 2151.

**Cause.** No checksum covers the footer, which gives each column's type, scale and unit, and says whether it has nulls.

**Fix.** Our own footers say each type twice, for old and new readers. `Footers` now requires one that names Idem as its writer to have just the schema that Idem would write, and to give the same bytes when it is written again.
A checksum in the footer would have changed the bytes of results, and would not have covered the files of 0.2.0.

**What can't be fixed.** pyarrow 25.0.0 wrote the column 100, 500, 900 and the column 100, 501, 900, with its defaults. The two files have 498 bytes, and differ in one bit. Each is a damaged copy of the other, so no reader can tell.

**No bug.** One value that is not UTF-8 refuses its column by name, without a row. The manual lists that, and nothing is misread.

**Test.** `WrittenBytesTest.noChangedBitIsReadAsAnotherValue`.

**Cost.** Opening one of our own files encodes its footer once more; not timed.

**Open** as `damaged-input-can-look-whole`. `DamagedInputTest` is expected to fail. It has only the case of gzip.
