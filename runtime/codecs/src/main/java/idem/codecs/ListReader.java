package idem.codecs;

import idem.api.InputFile;
import idem.api.spi.Field;
import idem.api.spi.TableCodecs.Chunk;
import idem.api.spi.TableCodecs.Nesting;
import idem.api.spi.TableCodecs.Page;
import idem.api.spi.Values;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a column that is in a list. A row may go on in the next page, so it gives a whole chunk as one, with an array of boxed elements for each row. */
final class ListReader {
    /** So that one damaged number does not fill the heap. */
    private static final int MOST_ENTRIES_IN_A_PAGE = 1 << 26;

    private ListReader() {}

    static Page read(InputFile file, Field field, Nesting nesting, Chunk chunk, long rows) throws IOException {
        List<Object> lists = new ArrayList<>();
        List<@Nullable Object> elements = null;
        for (Page page = new Page(0, Values.none(), Values.none(), chunk.start()); page.end() < chunk.end(); ) {
            var reader = new PageReader(file, field, nesting, chunk, page);
            page = reader.read(MOST_ENTRIES_IN_A_PAGE, 0);
            for (int entry = 0; entry < page.rows(); entry++) {
                if (elements == null || !reader.continuesRow(entry)) {
                    PageReader.require(!reader.continuesRow(entry));
                    if (elements != null) {
                        lists.add(elements.toArray());
                    }
                    elements = new ArrayList<>();
                }
                if (reader.isElement(entry)) {
                    elements.add(page.values().get(entry, field));
                }
            }
        }
        if (elements != null) {
            lists.add(elements.toArray());
        }
        PageReader.require(lists.size() == rows);
        return new Page(
                lists.size(),
                new Values(new long[0], new double[0], lists.toArray(), new boolean[0]),
                Values.none(),
                chunk.end());
    }
}
