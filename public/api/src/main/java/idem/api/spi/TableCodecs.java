package idem.api.spi;

import idem.api.InputFile;
import idem.api.InvalidInputException;
import java.util.List;
import java.util.ServiceLoader;

/**
 * The parts of the tables' formats that libraries provide. Each method is a pure function from plain data to plain data,
 * so no library's object is ever in a checkpoint. A bad file throws {@link InvalidInputException}, in Idem's own words.
 */
public interface TableCodecs {
    /** Where a column's pages for one row group are, and how they are compressed. */
    record Chunk(long start, long end, long unpackedBytes, int compression) {}

    /** Some rows, with a chunk for each of some fields. */
    record RowGroup(long rows, List<Chunk> chunks) {}

    /**
     * Where a field lies in the tree of a schema.
     *
     * @param depth how many of it and the groups around it may be absent, which Parquet calls its highest definition level
     * @param list the name of the list that it is in, or empty
     * @param listDepth how many of those must be there for that list to have an element, or 0
     */
    record Nesting(int depth, String list, int listDepth) {
        /** {@return that of a column at the top} */
        public static Nesting of(Field column) {
            return new Nesting(column.optional() ? 1 : 0, "", 0);
        }

        /** {@return whether a row may have any number of the field's values} */
        public boolean isRepeated() {
            return listDepth > 0;
        }
    }

    /**
     * What a Parquet file holds. Each group has a chunk for each field, which is empty if that has no values that can be read.
     *
     * @param fields the columns, and then the members of those that are structs, lists or maps, such as {@code site.city} and {@code losses[]}
     * @param members where each of those members lies
     */
    record Footer(List<Field> fields, List<Nesting> members, List<RowGroup> groups) {}

    /** A page that ends at {@code end}. One that has no rows leaves only its {@code dictionary} to those that follow. */
    record Page(int rows, Values values, Values dictionary, long end) {}

    /** A row group's bytes, and what the footer must say of it. */
    record EncodedGroup(byte[] content, byte[] description) {}

    /** {@return the implementation, which is loaded when a program first needs it} */
    static TableCodecs get() {
        final class Loaded {
            static final TableCodecs CODECS = ServiceLoader.load(TableCodecs.class, TableCodecs.class.getClassLoader())
                    .findFirst()
                    .orElseThrow(() -> new LinkageError("Parquet, and writing gzip, need dev.idem:idem-codecs on the"
                            + " class path; idem-reference and idem-testkit bring it"));
        }
        return Loaded.CODECS;
    }

    /** Reads and checks the end of a Parquet file. */
    Footer readFooter(InputFile file);

    /** {@return where each column's pages begin in each row group, as a Parquet footer says, or nothing if these bytes are none} */
    long[] chunkStarts(byte[] footer);

    /** Decodes the page that follows {@code previous} in a chunk that has {@code rowsLeft}. It may reuse its values' arrays.
     * A page that has no more than {@code unwantedRows} is passed over, and keeps the values of {@code previous}.
     * The chunk of a repeated field counts as one page, whose objects are the arrays of each row's elements. */
    Page readPage(
            InputFile file, Field field, Nesting nesting, Chunk chunk, Page previous, long rowsLeft, long unwantedRows);

    /** Encodes the first {@code rows} of each column as a row group that will begin at {@code position}. */
    EncodedGroup writeGroup(List<Field> fields, List<Values> columns, int rows, long position);

    /** {@return all that follows a Parquet file's last row group} */
    byte[] writeFooter(List<Field> fields, List<byte[]> groupDescriptions);

    /** {@return deflate blocks (RFC 1951) that end at a whole byte, and of which none is marked as the last} */
    byte[] deflate(byte[] content);
}
