package idem.cluster.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux for short turns on a core. A thread that wakes then gets its core at once, where it would have waited for
 * some 3 ms of another's turn. A request wakes three threads or more on its way, so on a busy machine those waits are
 * nearly all of its time. A thread's share of the cores stays the same, and no privilege is needed.
 *
 * <p>Kernels before 6.12 ignore the wish, and other systems aren't asked.
 */
final class TimeSlices {
    private static final long SLICE_NS = 100_000;

    /** The C library has had no function for these until lately, so they go by number. */
    private static final Map<String, Calls> CALLS_BY_PROCESSOR =
            Map.of("amd64", new Calls(315, 314), "aarch64", new Calls(275, 274));

    // struct sched_attr: size:4 policy:4 flags:8 nice:4 priority:4 runtime:8 deadline:8 period:8
    private static final long ATTRIBUTES_BYTES = 48;
    private static final long POLICY_AT = 4;
    private static final long RUNTIME_AT = 24;

    private static final int ORDINARY_POLICY = 0;
    private static final long CALLING_THREAD = 0;
    private static final Logger LOG = LoggerFactory.getLogger(TimeSlices.class);

    private record Calls(long getAttributes, long setAttributes) {}

    private TimeSlices() {}

    /** Applies to the calling thread, and to all that it starts from now on. The JVM's compilers are not among them. */
    static void shorten() {
        Calls calls = CALLS_BY_PROCESSOR.get(System.getProperty("os.arch"));
        if (calls == null || !System.getProperty("os.name").equals("Linux")) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MethodHandle syscall = syscall();
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            // Reading first keeps whatever priority or policy an operator has chosen.
            long status =
                    (long) syscall.invokeExact(calls.getAttributes, CALLING_THREAD, attributes, ATTRIBUTES_BYTES, 0L);
            if (status == 0 && attributes.get(JAVA_INT, POLICY_AT) == ORDINARY_POLICY) {
                attributes.set(JAVA_LONG, RUNTIME_AT, SLICE_NS);
                var _ = (long) syscall.invokeExact(calls.setAttributes, CALLING_THREAD, attributes, 0L, 0L);
            }
        } catch (Throwable refused) {
            LOG.debug("this node keeps the usual time slices", refused);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle syscall() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
    }
}
