# A column's name lost its sign, and pandas's periods were numbers

**Found by.** A tester of a new user's work, as leads.

**How it showed.** The column "A-" was found for `a`, and "shock-10" for `shock10`. A pandas `Period` of 2027 was read as 57.

**Cause.** Every dash was dropped from a name. A period or a duration is a plain integer in Parquet, and only a note in the footer says otherwise.

**Fix.** `Spellings` keeps a dash that clings to one word. A dash between a word and a number may be either, and so may a break between digits, so such a break must be in both names. Where it is not, even `has` refuses, since `false` would drop
an optional column that used to be found. `ArrowCounts` marks those columns as unreadable.

**Cost.** `layer1` no longer finds "layer-1". A duration must be saved as a number, whose unit the user then knows.

**Tests.** `TableFieldsTest` and `PeersFilesTest.aPeriodOrADurationOfPandasIsNoNumber`.
