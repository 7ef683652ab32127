package idem.api;

import java.io.ByteArrayOutputStream;
import java.util.Objects;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/** Unpacks the zlib streams (RFC 1950) that binary formats hold. A program can't use the JDK's, which is native. */
public final class Zlib {
    private Zlib() {}

    /**
     * Unpacks the one stream that is in a range of {@code bytes}.
     *
     * @param file the name for messages
     * @throws InvalidInputException if the range holds anything else
     */
    public static byte[] inflate(String file, byte[] bytes, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        byte[] piece = new byte[1 << 13];
        try (Inflater inflater = new Inflater()) {
            inflater.setInput(bytes, offset, length);
            for (int count = inflater.inflate(piece); count > 0; count = inflater.inflate(piece)) {
                content.write(piece, 0, count);
            }
            if (!inflater.finished() || inflater.getRemaining() > 0) {
                throw new DataFormatException();
            }
        } catch (DataFormatException _) {
            throw new InvalidInputException(
                    file, "the " + length + " bytes at " + offset + " are not a whole zlib stream");
        }
        return content.toByteArray();
    }
}
