package idem.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Spells paths so that a subprocess, whenever and wherever it started, finds the files that they mean to this JVM now. */
final class Places {
    private static final Path WORKING_FOLDER = Path.of(".");

    private Places() {}

    static Path absolute(Path path) {
        return path.isAbsolute() || path.toString().startsWith("s3:/")
                ? path
                : workingFolder().resolve(path);
    }

    /** The JVM keeps the name that its folder had at the start, but opens relative paths in the folder itself, which may have been renamed. */
    private static Path workingFolder() {
        try {
            Path named = Path.of("").toAbsolutePath();
            return Files.exists(named) && Files.isSameFile(named, WORKING_FOLDER)
                    ? named
                    : Path.of("/proc/self/cwd").toRealPath();
        } catch (IOException e) {
            throw IdemException.ofProcess("the working folder has been moved or deleted since this JVM started;"
                    + " give the client absolute paths");
        }
    }
}
