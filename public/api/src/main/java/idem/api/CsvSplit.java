package idem.api;

/** The rows in the bytes from {@code start} up to {@code end}, which come after {@code linesBefore} lines. */
record CsvSplit(
        InputFile file,
        CsvHeader header,
        byte decimalMark,
        long start,
        long end,
        long linesBefore,
        long firstRow,
        long rows)
        implements Split {
    CsvSplit with(byte mark) {
        return new CsvSplit(file, header, mark, start, end, linesBefore, firstRow, rows);
    }
}
