package idem.api;

import idem.api.spi.TableCodecs.Nesting;
import java.util.List;

/** A split whose last fields are {@code members} of structs, lists or maps. Others don't say so, since a split's form is in the receipts. */
record NestedSplit(ParquetSplit split, List<Nesting> members) implements Split {
    @Override
    public InputFile file() {
        return split.file();
    }

    @Override
    public long firstRow() {
        return split.firstRow();
    }

    @Override
    public long rows() {
        return split.rows();
    }
}
