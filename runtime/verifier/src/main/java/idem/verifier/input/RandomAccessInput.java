package idem.verifier.input;

import idem.api.Input;
import idem.api.InvalidInputException;

/** An input whose files can be read by range, so that they need not fit in the heap. */
public interface RandomAccessInput extends Input {
    int MAX_ARRAY_BYTES = Integer.MAX_VALUE - 8;

    /**
     * Returns a file as it is stored. Every call for it gives the same bytes.
     *
     * @throws InvalidInputException if there is no such file
     */
    FileContent open(String file);

    @Override
    default byte[] bytes(String file) {
        FileContent content = open(file);
        if (content.size() > MAX_ARRAY_BYTES) {
            throw new InvalidInputException(file, "is larger than 2 GiB, so no array can hold it; read it with file()");
        }
        return content.read(0, (int) content.size());
    }

    /** Opens a file of any input. One that can't be read by range is read whole. */
    static FileContent open(Input input, String file) {
        return input instanceof RandomAccessInput ranges ? ranges.open(file) : FileContent.of(input.bytes(file));
    }
}
