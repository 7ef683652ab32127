# After `cat`, a second header was a row if one of its names differed

**Found by.** A tester of tables.

**How it showed.** `Unnamed: 0,policy,region` below `,policy,region`, as pandas writes them, gave a policy called "policy", with exit code 0.

**Cause.** `RepeatedHeader` wanted all the names.

**Fix.** Two names in their own columns are enough. Asking only for those that were named to `open` would have put them into each split, and so changed the history of every program that sends one.
`TableWriter` marks such a row of data as it marks the header's own words.

**Test.** `CsvTitleTest.refusesTheHeaderOfASecondFile`, and `butReadsARowOfDataThatHasItsWords`.

**Cost.** Every field's first byte is looked at. In three turns on a busy machine, a row of three fields took 48 to 62 ns of its thread before and 53 to 68 after, and one of twelve 100 to 117 and 118 to 161. A first version without that shortcut took 147 to 171.
