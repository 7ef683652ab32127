package idem.api;

import idem.api.spi.Field;
import idem.api.spi.TableCodecs.RowGroup;
import java.util.List;

/**
 * Some row groups of a Parquet file.
 *
 * @param kept the fields that can be read, in the order of each group's chunks
 */
record ParquetSplit(InputFile file, List<Field> fields, List<Integer> kept, List<RowGroup> groups, long firstRow)
        implements Split {
    @Override
    public long rows() {
        return groups.stream().mapToLong(RowGroup::rows).sum();
    }
}
