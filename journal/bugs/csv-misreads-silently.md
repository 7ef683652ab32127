# `Csv` misread text that is not UTF-8, and dropped the rest of a damaged gzip file

**Found by.** An independent review.

**How it showed.** A table in Windows-1252 merged the regions Mörel and Mürel. A gzip file of two members, cut or damaged in the
second header, gave a total of 40 for 100. Both exited with 0.

**Cause.** `new String` replaces bytes that it can't decode, and `GZIPInputStream` takes a header that it can't read for the end
of the file.

**Fix.** `Csv` decodes the whole file strictly when it is opened, and names the line of the first bad byte. `Gzip` reads the
members itself, and refuses a file unless they use up every byte. A file that is cut exactly between two members is still a whole
gzip file, and [only bgzip's show it](gzip-cut-between-members.md).

**Test.** `CsvTest.refusesTextThatIsNotUtf8WithItsLine` and `readsAllOfAGzipFilesMembersOrRefusesIt`.

**Cost.** One more pass over each table; not measured. A bad byte is refused even in a column that nobody reads, and so is padding
after a gzip file.
