package idem.cluster.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * Ends every thread of this process, which Java can't do to one alone, and runs its command again in its place. The
 * process keeps its id, its priority and its standard streams, so whatever started it need do nothing. That takes
 * Linux 5.9 and glibc 2.34; elsewhere the process exits, and is left to its supervisor.
 *
 * <p>All is prepared beforehand, so that {@link #now} works on a heap that is full.
 */
final class Restart {
    /** {@code EX_TEMPFAIL}, by which a command asks to be tried again. */
    private static final int EXIT_CODE = 75;

    private static final int FIRST_OWN_DESCRIPTOR = 3;
    private static final int LAST_DESCRIPTOR = -1;

    /** Gives the calling thread a table of descriptors of its own, so that the others can't add to it meanwhile. */
    private static final int CLOSE_RANGE_UNSHARE = 2;

    private final FileOutputStream log = new FileOutputStream(FileDescriptor.err);
    private final @Nullable Exec exec = prepare();

    private record Exec(MethodHandle closeRange, MethodHandle execv, MemorySegment program, MemorySegment arguments) {
        void run(int firstClosed, int flags, MemorySegment path) throws Throwable {
            if ((int) closeRange.invokeExact(firstClosed, LAST_DESCRIPTOR, flags) == 0) {
                int _ = (int) execv.invokeExact(path, arguments);
            }
        }
    }

    static byte[] lastWords(String why) {
        return ("the node restarts, since " + why + "\n").getBytes(StandardCharsets.UTF_8);
    }

    /** Does not return. */
    void now(byte[] lastWords) {
        try {
            log.write(lastWords);
        } catch (IOException _) {
            // The log's disk may be full.
        }
        try {
            if (exec != null) {
                exec.run(FIRST_OWN_DESCRIPTOR, CLOSE_RANGE_UNSHARE, exec.program());
            }
        } catch (Throwable _) {
            // Exiting is the next best.
        }
        Runtime.getRuntime().halt(EXIT_CODE);
    }

    private static @Nullable Exec prepare() {
        try {
            Exec exec = new Exec(
                    function("close_range", JAVA_INT, JAVA_INT, JAVA_INT),
                    function("execv", ADDRESS, ADDRESS),
                    Arena.global()
                            .allocateFrom(Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString()),
                    arguments(Files.readAllBytes(Path.of("/proc/self/cmdline"))));
            // A call allocates the first time, so both are rehearsed: no descriptor is that high, and no file unnamed.
            exec.run(LAST_DESCRIPTOR, 0, Arena.global().allocateFrom(""));
            return exec;
        } catch (IOException | NoSuchElementException unsupported) {
            return null;
        } catch (Throwable thrown) {
            throw new IllegalStateException("could not prepare for a restart", thrown);
        }
    }

    @SuppressWarnings("restricted") // Nodes are started with native access, which Netty needs too.
    private static MethodHandle function(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }

    /** Each word of the command line ends with a zero. The list of pointers to them does too. */
    private static MemorySegment arguments(byte[] commandLine) {
        MemorySegment words = Arena.global().allocateFrom(JAVA_BYTE, commandLine);
        MemorySegment pointers = Arena.global().allocate(ADDRESS, commandLine.length + 1L);
        int count = 0;
        for (int i = 0; i < commandLine.length; i++) {
            if (i == 0 || commandLine[i - 1] == 0) {
                pointers.setAtIndex(ADDRESS, count++, words.asSlice(i));
            }
        }
        return pointers;
    }
}
