# A pattern left out a part that was gzipped, or had other capitals

**Found by.** A tester of a new user's work.

**How it showed.** `ylt-*.csv` gave 1 where the three parts, each read by its name, gave 321.

**Cause.** A pattern was exact, and a single name was not.

**Fix.** `FilePattern` matches as a single name does. A partition's value keeps its capitals, since `grade=a` and `grade=A` are different rows. Parts are sorted by the name as the pattern spells it, so that a sum of doubles is that of the clean files,
and folders that were read whole keep their order. A part that is there only in a packing that Idem can't read, such as `.zip`, is refused.

**Cost.** `claims*` now also matches `Claims.xlsx`, which is refused as no table.

**Test.** `TableFilesTest`.
