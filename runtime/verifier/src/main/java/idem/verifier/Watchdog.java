package idem.verifier;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.MutableCallSite;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stops a thread that is stuck in program code, which Java itself can't. {@link Polls} makes that code call {@link
 * #poll}. While no thread is overdue the call site's target is empty, so optimized code holds no trace of it. C1
 * would really make that call, so without C2 a poll reads a flag instead.
 */
public final class Watchdog {
    private static final MethodType NO_ARGUMENTS = MethodType.methodType(void.class);
    private static final MutableCallSite SITE = new MutableCallSite(MethodHandles.empty(NO_ARGUMENTS));
    private static final MethodHandle POLL = SITE.dynamicInvoker();
    private static final Set<Thread> OVERDUE = ConcurrentHashMap.newKeySet();
    private static final boolean IS_OPTIMIZED = OptimizingCompiler.isOn();

    private static volatile boolean isAnyOverdue;

    /** This counts as a failure of the machine, so no handler of the program's sees it. */
    private static final class Stopped extends Error {}

    private Watchdog() {}

    /** Throws if the calling thread is overdue. */
    public static void poll() throws Throwable {
        if (IS_OPTIMIZED) {
            POLL.invokeExact();
        } else if (isAnyOverdue) {
            throwIfOverdue();
        }
    }

    /** Makes every poll throw on {@code thread}, until it has ended. */
    static void stop(Thread thread) {
        setOverdue(thread, true);
        Thread.startVirtualThread(() -> {
            try {
                thread.join();
                setOverdue(thread, false);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private static synchronized void setOverdue(Thread thread, boolean overdue) {
        if (overdue) {
            OVERDUE.add(thread);
        } else {
            OVERDUE.remove(thread);
        }
        isAnyOverdue = !OVERDUE.isEmpty();
        SITE.setTarget(OVERDUE.isEmpty() ? MethodHandles.empty(NO_ARGUMENTS) : handleOf(Watchdog::throwIfOverdue));
        MutableCallSite.syncAll(new MutableCallSite[] {SITE});
    }

    private static void throwIfOverdue() {
        if (OVERDUE.contains(Thread.currentThread())) {
            throw new Stopped();
        }
    }

    private static MethodHandle handleOf(Runnable action) {
        try {
            return MethodHandles.publicLookup()
                    .findVirtual(Runnable.class, "run", NO_ARGUMENTS)
                    .bindTo(action);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Runnable has no method run", e);
        }
    }
}
