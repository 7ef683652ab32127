package idem.verifier.vectorizer.x86;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Collections;

/** Puts machine code where it can run. Its pages are never both writable and executable, and are freed once nothing refers to them. */
@SuppressWarnings("restricted")
final class ExecutableMemory {
    private static final long READ_WRITE = 3;
    private static final long READ_EXECUTE = 5;
    private static final long PRIVATE_ANONYMOUS = 0x22;

    /** Linking is slow, so one signature serves three functions. Those that take less ignore the other registers. */
    private static final MethodHandle SYSTEM_CALL = Linker.nativeLinker()
            .downcallHandle(FunctionDescriptor.of(
                    JAVA_LONG, Collections.nCopies(6, JAVA_LONG).toArray(MemoryLayout[]::new)));

    private ExecutableMemory() {}

    static MemorySegment of(byte[] image) {
        long size = image.length;
        long address = call("mmap", 0, size, READ_WRITE);
        MemorySegment pages = MemorySegment.ofAddress(address)
                .reinterpret(size, Arena.ofAuto(), _ -> call("munmap", address, size, 0));
        pages.copyFrom(MemorySegment.ofArray(image));
        call("mprotect", address, size, READ_EXECUTE);
        return pages;
    }

    /**
     * {@return a handle of the type {@code long (MemorySegment words, long count, MemorySegment... arrays)}} The segments may
     * be in the heap, since no collection runs during the call.
     */
    static MethodHandle link(MemorySegment function, int arrays) {
        FunctionDescriptor type = FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG)
                .appendArgumentLayouts(Collections.nCopies(arrays, ADDRESS).toArray(MemoryLayout[]::new));
        return Linker.nativeLinker().downcallHandle(function, type, Linker.Option.critical(true));
    }

    private static long call(String name, long address, long size, long protection) {
        MemorySegment function = Linker.nativeLinker().defaultLookup().findOrThrow(name);
        long result;
        try {
            result = (long) SYSTEM_CALL.invokeExact(function, address, size, protection, PRIVATE_ANONYMOUS, -1L, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("can't call " + name, e);
        }
        if (result == -1) {
            throw new IllegalStateException("the system refused " + name + " for " + size + " bytes of code");
        }
        return result;
    }
}
