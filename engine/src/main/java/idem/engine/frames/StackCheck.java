package idem.engine.frames;

import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.Iterator;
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
        boolean inProgram = false;
        for (Iterator<StackFrame> frames = stack.iterator(); frames.hasNext(); ) {
            StackFrame frame = frames.next();
            Class<?> owner = frame.getDeclaringClass();
            ClassLoader loader = owner.getClassLoader();
            if (loader == null || loader.equals(ClassLoader.getPlatformClassLoader()) || isJdkLambda(owner)) {
                if (inProgram) {
                    return false;
                }
            } else if (loader.equals(Strand.class.getClassLoader())) {
                if (inProgram) {
                    return !isLibrary(owner);
                }
            } else if (frame.getMethodName().startsWith("<")) {
                return false;
            } else if (frame.getMethodName().endsWith(ResumePoints.SUFFIX)) {
                return true;
            } else {
                inProgram = true;
            }
        }
        return !inProgram;
    }

    private static boolean isJdkLambda(Class<?> owner) {
        return owner.isHidden() && owner.getName().contains("$$Lambda/");
    }

    /** The API and the check's replacements for JDK members call back into a program just as the JDK does. */
    private static boolean isLibrary(Class<?> owner) {
        return owner.getName().startsWith("idem.api.") || owner.getName().startsWith("idem.verifier.");
    }
}
