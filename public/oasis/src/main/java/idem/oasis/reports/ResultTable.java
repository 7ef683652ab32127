package idem.oasis.reports;

/** A result, which is written a field at a time. */
public interface ResultTable {
    /** The kinds of file. */
    enum Format {
        CSV(".csv"),
        PARQUET(".parquet");

        final String ending;

        Format(String ending) {
            this.ending = ending;
        }

        /** Takes the columns' names, with commas between them. */
        ResultTable table(String header) {
            return this == CSV ? new CsvResult(header) : new ParquetResult(header);
        }
    }

    ResultTable whole(long number);

    /** Adds a number that is not negative, or NaN for one that is not known. In text it has this many decimal places. */
    ResultTable decimal(double number, int places);

    ResultTable text(String field);

    void endRow();

    byte[] bytes();
}
