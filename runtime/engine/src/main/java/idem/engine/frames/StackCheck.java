package idem.engine.frames;

import idem.verifier.suspension.ResumeCopy;
import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Looks at the real stack to see whether every frame between the run loop and here can save itself. That takes
 * microseconds, so it is done only before a suspension or a wait inside one of the {@link idem.verifier.rewrite.Entrances}.
 */
public final class StackCheck {
    public static final String NEEDLESS_WALKS = "stack.needlessWalks";
    public static final String BARRED_WALKS = "stack.barredWalks";

    private static final StackWalker WALKER =
            StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES));

    private static final LongAdder NEEDLESS = new LongAdder();
    private static final LongAdder BARRED = new LongAdder();

    private StackCheck() {}

    /**
     * {@return how many walks this process has made that found nothing in the way, and how many that did} The second kind
     * stops a forbidden wait, or puts off a pre-emption and then rests. The first is pure loss.
     */
    public static Map<String, Long> counters() {
        return Map.of(NEEDLESS_WALKS, NEEDLESS.sum(), BARRED_WALKS, BARRED.sum());
    }

    static boolean allFramesCanSuspend() {
        boolean can = WALKER.walk(StackCheck::reachesRunLoop);
        (can ? NEEDLESS : BARRED).increment();
        return can;
    }

    private static boolean reachesRunLoop(Stream<StackFrame> stack) {
        return stack.dropWhile(frame -> !isProgramCode(frame))
                .filter(frame -> isOutermost(frame) || !canSave(frame))
                .findFirst()
                .map(StackCheck::isOutermost)
                .orElse(true);
    }

    private static boolean isOutermost(StackFrame frame) {
        return frame.getMethodName().endsWith(ResumeCopy.SUFFIX)
                || Dispatcher.class.isAssignableFrom(frame.getDeclaringClass());
    }

    private static boolean canSave(StackFrame frame) {
        return isProgramCode(frame) && !frame.getMethodName().startsWith("<");
    }

    /** The API, the check's replacements and the copying of values call back into a program just as the JDK does. */
    private static boolean isProgramCode(StackFrame frame) {
        Class<?> owner = frame.getDeclaringClass();
        ClassLoader loader = owner.getClassLoader();
        return loader != null
                && !loader.equals(ClassLoader.getPlatformClassLoader())
                && !loader.equals(ContinuationContext.class.getClassLoader())
                && !(owner.isHidden() && owner.getName().contains("$$Lambda/"));
    }
}
