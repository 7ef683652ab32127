package idem.api;

/**
 * Some consecutive rows of a table, from {@link Table#splits}. It is a small value that says where they are and how to
 * read them, and holds none of them.
 */
public sealed interface Split permits CsvSplit, ParquetSplit, NestedSplit {
    /** {@return the file that was split} */
    InputFile file();

    /** {@return how many rows of the table come before these} */
    long firstRow();

    /** {@return how many rows it has} */
    long rows();
}
