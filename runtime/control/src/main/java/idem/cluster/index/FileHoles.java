package idem.cluster.index;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.List;

/** Gives blocks in the middle of a file back to the file system. The JDK can't do that, so on Linux the C library is asked. */
final class FileHoles {
    private static final int O_WRONLY = 1;
    private static final int KEEP_SIZE_AND_PUNCH_HOLE = 3;

    record Span(long start, long length) {}

    private FileHoles() {}

    static boolean arePossible() {
        return System.getProperty("os.name").equals("Linux");
    }

    /** Those bytes then read as zeros. */
    static void punch(Path file, List<Span> spans) throws IOException {
        MethodHandle fallocate = function("fallocate", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
        boolean isDone;
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int)
                    function("open", ADDRESS, JAVA_INT).invokeExact(arena.allocateFrom(file.toString()), O_WRONLY);
            isDone = descriptor >= 0;
            for (Span span : spans) {
                isDone &=
                        (int) fallocate.invokeExact(descriptor, KEEP_SIZE_AND_PUNCH_HOLE, span.start, span.length) == 0;
            }
            var _ = (int) function("close", JAVA_INT).invokeExact(descriptor);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IOException("can't free parts of " + file, e);
        }
        if (!isDone) {
            throw new IOException("the file system does not free parts of " + file);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, MemoryLayout... arguments) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
    }
}
