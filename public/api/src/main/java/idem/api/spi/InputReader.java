package idem.api.spi;

import idem.api.InputFile;
import java.lang.reflect.Constructor;

/** An executor's way to the bytes behind the {@link InputFile}s of a run's input. Any thread may call it. */
@FunctionalInterface
public interface InputReader {
    /** For code that is given no file. */
    InputReader NONE = (file, _, _, _, _) -> {
        throw new InternalError(file + " was read where there is no input");
    };

    /**
     * Copies bytes that are known to be within both the file and the array. Those of a gzip file are the unpacked ones. It blocks
     * until it has them all, and throws nothing but an {@link Error}, which no program can catch.
     */
    void read(String file, long position, byte[] into, int offset, int length);

    /** {@return a file whose bytes come from the reader of the current {@link Activity}} Programs can't make one. */
    static InputFile file(String name, long size) {
        try {
            Constructor<?> constructor =
                    Class.forName(TableValues.STORED_FILE).getDeclaredConstructor(String.class, long.class, long.class);
            constructor.setAccessible(true);
            return (InputFile) constructor.newInstance(name, 0L, size);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(TableValues.STORED_FILE, e);
        }
    }
}
