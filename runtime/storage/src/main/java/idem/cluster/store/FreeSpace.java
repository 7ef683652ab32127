package idem.cluster.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How many bytes new files can have on a folder's file system. That is none once it is nearly out of inodes, since the control group
 * needs new files too. The JDK does not count those, so on Linux the C library is asked.
 */
public record FreeSpace(Path folder) implements LongSupplier {
    private static final int INODES_PER_RESERVED = 8;
    private static final int MOST_RESERVED_INODES = 2048;

    /** A 64-bit Linux's {@code struct statvfs} fits in so many words, and has {@code f_files} and {@code f_favail} at these. */
    private static final int WORDS = 16;

    private static final int ALL_INODES = 5;
    private static final int FREE_INODES = 7;

    private static final @Nullable MethodHandle STATVFS = findStatvfs();

    @Override
    public long getAsLong() {
        return lacksInodes() ? 0 : folder.toFile().getUsableSpace();
    }

    /** A file system that has no fixed number of them reports 0 of 0. */
    private boolean lacksInodes() {
        if (STATVFS == null) {
            return false;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment counts = arena.allocate(JAVA_LONG, WORDS);
            return (int) STATVFS.invokeExact(arena.allocateFrom(folder.toString()), counts) == 0
                    && counts.getAtIndex(JAVA_LONG, FREE_INODES)
                            < Math.min(
                                    counts.getAtIndex(JAVA_LONG, ALL_INODES) / INODES_PER_RESERVED,
                                    MOST_RESERVED_INODES);
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("can't count the free inodes of " + folder, e);
        }
    }

    @SuppressWarnings("restricted")
    private static @Nullable MethodHandle findStatvfs() {
        if (!System.getProperty("os.name").equals("Linux")) {
            return null;
        }
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("statvfs"), FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
    }
}
