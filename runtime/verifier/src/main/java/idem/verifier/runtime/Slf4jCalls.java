package idem.verifier.runtime;

import org.jspecify.annotations.Nullable;

/** Does the work of the logger that {@link idem.verifier.rewrite.Slf4jBinding} makes. It fills patterns as SLF4J does. */
public final class Slf4jCalls {
    private Slf4jCalls() {}

    /** A last argument that is an exception is logged with its stack, and fills no {@code {}}. */
    public static void log(
            String level, String logger, @Nullable String pattern, @Nullable Object @Nullable [] arguments) {
        @Nullable Object[] all = arguments == null ? new Object[0] : arguments;
        Throwable thrown = all.length > 0 && all[all.length - 1] instanceof Throwable last ? last : null;
        String text = fill(String.valueOf(pattern), all, thrown == null ? all.length : all.length - 1);
        Logs.write(level + " " + logger, text + "\n", thrown);
    }

    private static String fill(String pattern, @Nullable Object[] arguments, int count) {
        var text = new StringBuilder();
        int done = 0;
        for (int used = 0, at; used < count && (at = pattern.indexOf("{}", done)) >= 0; done = at + 2) {
            boolean hasBackslash = pattern.startsWith("\\", at - 1);
            text.append(pattern, done, hasBackslash ? at - 1 : at);
            text.append(hasBackslash && !pattern.startsWith("\\", at - 2) ? "{}" : textOf(arguments[used++]));
        }
        return text.append(pattern, done, pattern.length()).toString();
    }

    private static String textOf(@Nullable Object argument) {
        try {
            String wrapped = Texts.deep(new @Nullable Object[] {argument});
            return wrapped.substring(1, wrapped.length() - 1);
        } catch (RuntimeException e) {
            var _ = Exceptions.caught(e);
            return "[FAILED toString()]";
        }
    }
}
