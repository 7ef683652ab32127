package idem.cluster.node.watchdog;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import idem.cluster.node.memory.CrashLoopGuard;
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
public final class Restart {
    /** {@code EX_TEMPFAIL}, by which a command asks to be tried again. */
    private static final int EXIT_CODE = 75;

    private static final int FIRST_OWN_DESCRIPTOR = 3;
    private static final int LAST_DESCRIPTOR = -1;

    /** Gives the calling thread a table of descriptors of its own, so that the others can't add to it meanwhile. */
    private static final int CLOSE_RANGE_UNSHARE = 2;

    private static final String NOTE_PROPERTY = "idem.lastLife";
    private static final String NOTE_OPTION = "-D" + NOTE_PROPERTY + "=";

    /** Is for a node's first start alone. It would format a data folder that has vanished. */
    private static final String FOUND_OPTION = "--found";

    /** An option for the next JVM, with room for the note. It is made before the command that points to it. */
    private final MemorySegment noteOption =
            Arena.global().allocateFrom(NOTE_OPTION + " ".repeat(CrashLoopGuard.MOST_NOTE_CHARS));

    private final LogBuffer log = LogBuffer.OF_PROCESS;
    private final @Nullable Exec exec = prepare();

    private record Exec(MethodHandle closeRange, MethodHandle execv, MemorySegment program, MemorySegment arguments) {
        void run(int firstClosed, int flags, MemorySegment path) throws Throwable {
            if ((int) closeRange.invokeExact(firstClosed, LAST_DESCRIPTOR, flags) == 0) {
                int _ = (int) execv.invokeExact(path, arguments);
            }
        }
    }

    /** Returns what this process left for itself when it restarted, if anything. */
    public static String lastNote() {
        return System.getProperty(NOTE_PROPERTY, "");
    }

    static byte[] lastWords(String why) {
        return ("the node restarts, since " + why + "\n").getBytes(StandardCharsets.UTF_8);
    }

    /** Does not return. */
    void now(byte[] lastWords, CharSequence note) {
        leave(note);
        log.write(lastWords, 0, lastWords.length);
        LogBuffer.drain();
        try {
            if (exec != null) {
                exec.run(FIRST_OWN_DESCRIPTOR, CLOSE_RANGE_UNSHARE, exec.program());
            }
        } catch (Throwable _) {
            // Exiting is the next best.
        }
        Runtime.getRuntime().halt(EXIT_CODE);
    }

    private void leave(CharSequence note) {
        for (int i = 0; i <= note.length(); i++) {
            noteOption.set(JAVA_BYTE, (long) NOTE_OPTION.length() + i, i < note.length() ? (byte) note.charAt(i) : 0);
        }
    }

    private @Nullable Exec prepare() {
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
            leave(",");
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

    /** Each word of the command line ends with a zero, and so does the list of pointers. The note is the first option. */
    private MemorySegment arguments(byte[] commandLine) {
        MemorySegment words = Arena.global().allocateFrom(JAVA_BYTE, commandLine);
        MemorySegment pointers = Arena.global().allocate(ADDRESS, commandLine.length + 2L);
        pointers.setAtIndex(ADDRESS, 0, words);
        pointers.setAtIndex(ADDRESS, 1, noteOption);
        int count = 2;
        for (int i = 1; i < commandLine.length; i++) {
            if (commandLine[i - 1] == 0 && isRepeated(words.getString(i))) {
                pointers.setAtIndex(ADDRESS, count++, words.asSlice(i));
            }
        }
        return pointers;
    }

    static boolean isRepeated(String word) {
        return !word.startsWith(NOTE_OPTION) && !word.equals(FOUND_OPTION) && !word.startsWith(FOUND_OPTION + "=");
    }
}
