package idem.engine.frames;

import idem.verifier.suspension.ResumeCopy;
import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Looks at the real stack to see whether every frame between the run loop and here can save itself. That takes
 * microseconds, but only when about to suspend in a method that the JDK or an initializer might have called. In return
 * no call pays for bookkeeping, and no exception can leave the answer stale.
 */
final class StackCheck {
    private static final StackWalker WALKER =
            StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES));

    private StackCheck() {}

    static boolean allFramesCanSuspend() {
        return WALKER.walk(StackCheck::reachesRunLoop);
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
