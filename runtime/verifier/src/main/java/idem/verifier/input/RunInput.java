package idem.verifier.input;

import idem.api.spi.InputReader;
import java.util.Collections;
import java.util.SortedMap;

/**
 * The files that the wiring has handed to objects, which are all that a run can read. They are as objects see them, so a gzip
 * file is unpacked.
 */
public record RunInput(SortedMap<String, FileContent> files) implements InputReader {
    public static final RunInput EMPTY = new RunInput(Collections.emptySortedMap());

    @Override
    public void read(String file, long position, byte[] into, int offset, int length) {
        FileContent content = files.get(file);
        if (content == null) {
            throw new UnreadableInputError(file, "was not handed to any object by the wiring");
        }
        content.read(position, into, offset, length);
    }
}
