package idem.engine.snapshot;

import java.lang.reflect.Field;

/** An exception's backtrace points into the JVM, so what is derived from it is worked out before it is left behind. */
final class Throwables {
    private Throwables() {}

    static boolean isNative(Field field) {
        return field.getDeclaringClass() == Throwable.class
                && (field.getName().equals("backtrace") || field.getName().equals("depth"));
    }

    /** Makes the exception fill in its lazy fields, bypassing whatever methods the program has overridden. */
    static void materialize(Throwable thrown) {
        JdkInternals.call(Throwable.class, "getOurStackTrace", thrown);
        if (thrown instanceof NullPointerException) {
            JdkInternals.call(NullPointerException.class, "getMessage", thrown);
        }
    }
}
