package idem.engine.calls;

import org.jspecify.annotations.Nullable;

/** Is asked for each part of a value that objects may share, and decodes only what it can't find. */
interface PartReader {
    /** {@return the part at the reader's place, having moved past it} */
    @Nullable
    Object read(Values values, WordReader in);
}
