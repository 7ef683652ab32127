# A cut CSV file, a missing part and a row of totals are read as sound

**Found by.** An independent review of the documents.

**Why no fix is possible.** A file that is cut at a row's end, or within its last field, is byte for byte another sound file: RFC 4180 lets the last row go without a line end, and many tools leave it out.
A table that lacks a part is a smaller table. A row such as `all,100` under 40 and 60 is also a third region with a loss of 100. A word such as `Total` would not settle it, since that is also a company's name.

Only evidence from the file's source can tell, and a `SHA256SUMS` gives that for the first two. What does leave a trace is refused: a short row, an open quote, and a part that is still being written.

**Open** as `damaged-input-can-look-whole`. `DamagedInputTest` is expected to fail.
