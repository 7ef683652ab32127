package idem.reference;

import idem.verifier.ProgramLoader;
import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.Set;

/** Decides where a program may wait. A thread could wait anywhere, but the rule is the language's, not an executor's. */
final class CallStack {
    /** A method reference of the JDK's has only a hidden frame. */
    private static final StackWalker WALKER =
            StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES));

    /** Through these, a request is served. */
    private static final Set<String> REFLECTION =
            Set.of("java.lang.invoke", "java.lang.reflect", "jdk.internal.reflect");

    private CallStack() {}

    /** {@return whether only the program's ordinary methods stand between the innermost request and its latest call} */
    static boolean isPlainRequest() {
        return WALKER.walk(frames -> frames.dropWhile(frame -> !isProgramCode(frame))
                .filter(frame -> !isOrdinaryMethod(frame) && !isReflection(frame.getDeclaringClass()))
                .findFirst()
                .filter(frame -> frame.getDeclaringClass() == ActiveObject.class
                        && frame.getMethodName().equals("serve"))
                .isPresent());
    }

    private static boolean isProgramCode(StackFrame frame) {
        return frame.getDeclaringClass().getClassLoader() instanceof ProgramLoader;
    }

    private static boolean isOrdinaryMethod(StackFrame frame) {
        return isProgramCode(frame) && !frame.getMethodName().startsWith("<");
    }

    private static boolean isReflection(Class<?> type) {
        return REFLECTION.contains(type.getPackageName());
    }
}
