package idem.api.spi;

import java.util.List;

/**
 * The types that an {@link idem.api.InputFile} and a {@link idem.api.Split} are made of. Executors send them as they do a
 * program's records, so their names and components are in the histories of the objects that get them.
 */
public final class TableValues {
    /** The binary name of the class of the files that an {@link InputReader} reads. */
    public static final String STORED_FILE = "idem.api.StoredFile";

    /** Binary names, since some of the classes are not public, and most runs need load none. */
    public static final List<String> NAMES = List.of(
            "idem.api.InputFile",
            "idem.api.HeldFile",
            "idem.api.MarkedFile",
            STORED_FILE,
            "idem.api.Split",
            "idem.api.CsvSplit",
            "idem.api.CsvHeader",
            "idem.api.ParquetSplit",
            "idem.api.NestedSplit",
            "idem.api.spi.Field",
            "idem.api.spi.TableCodecs$Nesting",
            "idem.api.spi.TableCodecs$RowGroup",
            "idem.api.spi.TableCodecs$Chunk");

    private TableValues() {}

    /** {@return whether {@code type} is one of them} */
    public static boolean contains(Class<?> type) {
        return NAMES.contains(type.getName());
    }
}
