package idem.reference;

import idem.verifier.heap.RawFields;
import idem.verifier.program.Stacks;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.ThreadFactory;

/**
 * Virtual threads with a stack of {@link Stacks#BYTES}. One has as much as its carrier, and the JDK's own carriers take
 * theirs from -Xss. The JDK has no public way to choose the carriers, nor the stack of a pool's worker.
 */
final class VirtualThreads {
    private static final int MOST_CARRIERS = 8192;
    private static final int CALLERS = 4;
    private static final MethodHandle PIN = ofContinuation("pin");
    private static final MethodHandle UNPIN = ofContinuation("unpin");

    /** Serves all the runs that don't add carriers for good. */
    static final VirtualThreads SHARED = new VirtualThreads();

    private final ForkJoinPool carriers =
            new ForkJoinPool(Runtime.getRuntime().availableProcessors(), VirtualThreads::newCarrier, null, true);

    final ThreadFactory factory = carriedBy(carriers);

    /**
     * Runs something that parks, and that may be run again if parking fails. A parked thread's stack goes to the heap, and
     * G1 takes none that fills half a region. Such a thread keeps its carrier instead, and the pool gets another meanwhile.
     */
    void block(Runnable parking) {
        try {
            parking.run();
        } catch (StackOverflowError e) {
            if (!"Humongous stack chunk".equals(e.getMessage())) {
                throw e;
            }
            addCarriers(1);
            // The pool starts a thread only when it is given work.
            carriers.execute(() -> {});
            invoke(PIN);
            try {
                parking.run();
            } finally {
                invoke(UNPIN);
                addCarriers(-1);
            }
        }
    }

    /** Returns a number that changes as threads come and go, or 0 if none waits for a carrier. */
    long queueState() {
        long waiting = carriers.getQueuedTaskCount() + carriers.getQueuedSubmissionCount();
        return waiting == 0 ? 0 : waiting + (carriers.getStealCount() << Integer.SIZE);
    }

    int carrierCount() {
        return carriers.getParallelism();
    }

    boolean isAnyRunning() {
        return carriers.getActiveThreadCount() > 0;
    }

    /** A thread that only computes never gives its carrier up, so those that wait need new ones. */
    void grow(int moreCarriers) {
        addCarriers(Math.clamp(MOST_CARRIERS - carrierCount(), 0, moreCarriers));
        // The pool starts threads when one of its empty queues is given work, and each caller draws a queue.
        for (int i = 0; i < CALLERS; i++) {
            Thread.ofPlatform().start(() -> carriers.execute(() -> {}));
        }
    }

    private synchronized void addCarriers(int count) {
        carriers.setParallelism(carriers.getParallelism() + count);
    }

    private static MethodHandle ofContinuation(String name) {
        try {
            return RawFields.trustedLookup()
                    .findStatic(Class.forName("jdk.internal.vm.Continuation"), name, MethodType.methodType(void.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK can't keep a virtual thread on its carrier", e);
        }
    }

    private static void invoke(MethodHandle method) {
        try {
            method.invokeExact();
        } catch (Throwable e) {
            throw new LinkageError("this JDK can't keep a virtual thread on its carrier", e);
        }
    }

    private static ThreadFactory carriedBy(Executor carriers) {
        try {
            Class<?> builder = Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder");
            var constructor = RawFields.trustedLookup()
                    .findConstructor(builder, MethodType.methodType(void.class, Executor.class));
            return ((Thread.Builder) constructor.invoke(carriers)).factory();
        } catch (Throwable e) {
            throw new LinkageError("this JDK can't be given carriers for its virtual threads", e);
        }
    }

    private static ForkJoinWorkerThread newCarrier(ForkJoinPool pool) {
        ForkJoinWorkerThread carrier = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
        try {
            Lookup lookup = RawFields.trustedLookup();
            Class<?> settings = Class.forName("java.lang.Thread$FieldHolder");
            Object holder = lookup.findGetter(Thread.class, "holder", settings).invoke(carrier);
            lookup.findSetter(settings, "stackSize", long.class).invoke(holder, Stacks.BYTES);
            return carrier;
        } catch (Throwable e) {
            throw new LinkageError("this JDK can't be told the size of a carrier's stack", e);
        }
    }
}
