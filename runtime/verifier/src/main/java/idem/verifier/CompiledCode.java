package idem.verifier;

import idem.verifier.heap.RawFields;
import java.lang.reflect.Method;
import java.security.ProtectionDomain;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.management.JMException;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;

/**
 * Has the JVM discard all that it has compiled, so that a change to its compiler's settings holds for every method. HotSpot
 * offers that only to its own tests, as a native method of a class that it knows by name.
 */
final class CompiledCode {
    private static final String WHITE_BOX = "jdk.test.whitebox.WhiteBox";
    private static final String BIND = "registerNatives";
    private static final String DISCARD = "deoptimizeAll";

    /** A line of the compilers' queues, with its task's number. */
    private static final Pattern TASK = Pattern.compile("(?m)(?:^| )(\\d+) .*::");

    /** A compiler that has been shut down, as for lack of room, never ends its tasks. */
    private static final int MOST_POLLS = 6_000;

    private static final long POLL_NS = 10_000_000;
    private static final long MOST_DELAY_NS = 3_000_000_000L;

    private CompiledCode() {}

    /**
     * Discards it, and says whether this JVM let that be done. What is being compiled now is discarded once it is ready, which on a
     * very busy machine may be after this has returned.
     */
    static boolean discard() {
        try {
            Object whiteBox = RawFields.allocate(whiteBox());
            Method discard = whiteBox.getClass().getMethod(DISCARD);
            var onceReady = new FutureTask<>(() -> {
                awaitPendingTasks();
                return discard.invoke(whiteBox);
            });
            Thread.ofPlatform().name("discard-compiled-code").daemon().start(onceReady);
            for (long start = System.nanoTime(); !onceReady.isDone() && System.nanoTime() - start < MOST_DELAY_NS; ) {
                LockSupport.parkNanos(POLL_NS);
            }
            discard.invoke(whiteBox);
            return true;
        } catch (VirtualMachineError e) {
            throw e;
        } catch (Throwable _) {
            return false;
        }
    }

    /** A task keeps the settings with which it was queued. */
    private static void awaitPendingTasks() throws JMException {
        Set<String> pending = tasks();
        for (int polls = 0; polls < MOST_POLLS && !pending.isEmpty(); polls++) {
            LockSupport.parkNanos(POLL_NS);
            pending.retainAll(tasks());
        }
    }

    private static Set<String> tasks() throws JMException {
        return TASK.matcher(CompilerControl.queues())
                .results()
                .map(task -> task.group(1))
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static Class<?> whiteBox() throws Throwable {
        synchronized (CompilerControl.LOCK) {
            try {
                return Class.forName(WHITE_BOX, true, null);
            } catch (ClassNotFoundException _) {
                return defineWhiteBox();
            }
        }
    }

    private static Class<?> defineWhiteBox() throws Throwable {
        var writer = new ClassWriter(0);
        int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_NATIVE;
        writer.visit(Opcodes.V25, Opcodes.ACC_PUBLIC, WHITE_BOX.replace('.', '/'), null, "java/lang/Object", null);
        writer.visitMethod(access | Opcodes.ACC_STATIC, BIND, "()V", null, null);
        writer.visitMethod(access, DISCARD, "()V", null, null);
        byte[] bytes = writer.toByteArray();
        var whiteBox = (Class<?>) RawFields.unsafe(
                        "defineClass",
                        Class.class,
                        String.class,
                        byte[].class,
                        int.class,
                        int.class,
                        ClassLoader.class,
                        ProtectionDomain.class)
                .invoke(WHITE_BOX, bytes, 0, bytes.length, null, null);
        // The JVM would print a warning for each of the methods that this class leaves out.
        boolean wasDisplayed = HotSpotFlags.swap("DisplayVMOutput", false);
        boolean wasAllowed = HotSpotFlags.swap("WhiteBoxAPI", true);
        try {
            whiteBox.getMethod(BIND).invoke(null);
        } finally {
            var _ = HotSpotFlags.swap("WhiteBoxAPI", wasAllowed);
            var _ = HotSpotFlags.swap("DisplayVMOutput", wasDisplayed);
        }
        return whiteBox;
    }
}
