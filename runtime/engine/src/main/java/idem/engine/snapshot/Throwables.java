package idem.engine.snapshot;

import java.lang.invoke.MethodHandle;

/** An exception's backtrace points into the JVM, so what is derived from it is worked out before it is left behind. */
final class Throwables {
    private static final MethodHandle STACK_TRACE =
            JdkInternals.method(Throwable.class, "getOurStackTrace", StackTraceElement[].class);
    private static final MethodHandle NULL_POINTER_MESSAGE =
            JdkInternals.method(NullPointerException.class, "getMessage", String.class);

    private Throwables() {}

    /** Makes the exception fill in its lazy fields, bypassing whatever methods the program has overridden. */
    static void materialize(Throwable thrown) {
        try {
            STACK_TRACE.invoke(thrown);
            if (thrown instanceof NullPointerException nullPointer) {
                NULL_POINTER_MESSAGE.invoke(nullPointer);
            }
        } catch (Throwable e) {
            throw JdkInternals.failed("an exception's stack trace", e);
        }
    }
}
