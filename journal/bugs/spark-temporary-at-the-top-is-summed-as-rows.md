# An unfinished Spark table was read unless it was named by its folder

**Found by.** A tester of the clients and connectors.

**How it showed.** With the table's folder as the input, the uncommitted part was summed. With a pattern for the parts, the table was read without it.

**Cause.** `TableFiles` looked for `/_temporary/` only in the names that matched.

**Fix.** It looks through the whole input for staging folders. One counts if the name matches it, if the name picks among its neighbours, or if a part lies beside it, directly or in partitions.
A part that is still being copied or downloaded, such as `1.csv._COPYING_`, is refused in the same way.

**Test.** `TableFilesTest`.
