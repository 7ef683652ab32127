package idem.bench.faults;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Linux's signals, sent through the C library. Starting a {@code kill} command would take longer than a sick node's whole turn. */
enum Signal {
    CONTINUE(18),
    STOP(19);

    private static final MethodHandle KILL = findKill();

    private final int number;

    Signal(int number) {
        this.number = number;
    }

    /** Does nothing to a process that has just died. */
    void sendTo(ProcessHandle process) {
        try {
            var _ = (int) KILL.invokeExact(Math.toIntExact(process.pid()), number);
        } catch (Throwable e) {
            throw new IllegalStateException("can't signal process " + process.pid(), e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle findKill() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("kill"), FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    }
}
