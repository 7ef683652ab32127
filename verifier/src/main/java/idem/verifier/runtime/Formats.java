package idem.verifier.runtime;

import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code String.format}, without the host's line separator or time zone, and without addresses. */
@SuppressWarnings("AnnotateFormatMethod")
public final class Formats {
    private static final Pattern SPECIFIER = Pattern.compile("%[-#+ 0,(<$.\\d]*([a-zA-Z%])");

    /** Stands in for an argument that can only be printed by {@code %s} or {@code %h}. */
    private record Shown(Object value) {
        @Override
        public String toString() {
            return Texts.of(value);
        }

        @Override
        public int hashCode() {
            return Hashes.of(value);
        }
    }

    private Formats() {}

    /** Replaces {@code String.format} and {@code formatted}. */
    public static String format(String format, @Nullable Object @Nullable [] arguments) {
        return format(Locale.US, format, arguments);
    }

    /** Replaces {@code String.format}. */
    public static String format(@Nullable Locale locale, String format, @Nullable Object @Nullable [] arguments) {
        @Nullable Object[] shown = new Object[arguments == null ? 1 : arguments.length];
        boolean hasLong = false;
        for (int i = 0; arguments != null && i < shown.length; i++) {
            Object argument = arguments[i];
            shown[i] = argument == null || isFormattable(argument) ? argument : new Shown(argument);
            hasLong |= argument instanceof Long;
        }
        StringBuilder portable = new StringBuilder();
        Matcher specifier = SPECIFIER.matcher(format);
        while (specifier.find()) {
            if (hasLong && specifier.group(1).equalsIgnoreCase("t")) {
                throw new IllegalArgumentException("%t would show a long in the host's time zone; pass a java.time"
                        + " value, and format any long in another call");
            }
            specifier.appendReplacement(portable, specifier.group().equals("%n") ? "\n" : "$0");
        }
        return String.format(locale, specifier.appendTail(portable).toString(), shown);
    }

    private static boolean isFormattable(Object argument) {
        return Identities.isPlainValue(argument)
                && !(argument instanceof Enum)
                && (argument instanceof Number
                        || argument instanceof Boolean
                        || argument instanceof Character
                        || argument instanceof TemporalAccessor);
    }
}
