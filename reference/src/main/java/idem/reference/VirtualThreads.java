package idem.reference;

import idem.verifier.heap.RawFields;
import idem.verifier.program.Stacks;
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
    static final ThreadFactory FACTORY = carriedBy(
            new ForkJoinPool(Runtime.getRuntime().availableProcessors(), VirtualThreads::newCarrier, null, true));

    private VirtualThreads() {}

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
