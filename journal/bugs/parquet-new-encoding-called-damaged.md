# A Parquet file with a newer encoding is refused whole

**Found by.** An independent review of 0.3.0.

**How it showed.** A file with the encoding ALP in one column is refused for every column. So is one of an early parquet-rs, whose footer counts no rows.

**Cause.** The library's generated parser of footers reads a number that it does not know as null, and then fails on the required field.

**Fix.** None yet; the message now names both causes. The parser has no lenient mode, so a fix needs a newer library, or a filter under its shaded Thrift classes.

**Test.** `NewerEncodingTest`, which is expected to fail.
