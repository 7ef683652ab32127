package idem.verifier.input;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * Temporary files for a run's input. They have no names, so their room is freed however the process ends, or once they are collected. A
 * process that runs one command after another can't wait for that, since they take almost no heap.
 */
public final class NamelessFiles {
    private static final Set<RandomAccessFile> OPEN = Collections.newSetFromMap(new WeakHashMap<>());

    private NamelessFiles() {}

    public static synchronized RandomAccessFile open() throws IOException {
        Path path = Files.createTempFile("idem-input-", "");
        try {
            var file = new RandomAccessFile(path.toFile(), "rw");
            OPEN.add(file);
            return file;
        } finally {
            Files.delete(path);
        }
    }

    /** Frees them all. No input that this process has opened so far may be read afterwards. */
    public static synchronized void closeAll() throws IOException {
        for (RandomAccessFile file : OPEN) {
            file.close();
        }
        OPEN.clear();
    }
}
