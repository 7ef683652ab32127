package idem.verifier.runtime;

import java.text.Format;
import java.text.MessageFormat;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The JDK's formatting, without the host's line separator, and without addresses. */
@SuppressWarnings("AnnotateFormatMethod")
public final class Formats {
    private static final Pattern SPECIFIER = Pattern.compile("%[-#+ 0,(<$.\\d]*[a-zA-Z%]");
    private static final Pattern LINE_BREAK = Pattern.compile("%(\\d+\\$)?n");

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

        StringBuilder portable = new StringBuilder();
        Matcher specifier = SPECIFIER.matcher(format);
        while (specifier.find()) {
            specifier.appendReplacement(
                    portable, LINE_BREAK.matcher(specifier.group()).matches() ? "\n" : "$0");
        }
        return String.format(locale, specifier.appendTail(portable).toString(), shown(arguments));
    }

    /** Replaces {@code MessageFormat.format}. */
    public static String message(String pattern, @Nullable Object @Nullable [] arguments) {
        return message(new MessageFormat(pattern, Locale.US), arguments);
    }

    /** Replaces {@code Format.format}. */
    public static String message(Format format, @Nullable Object argument) {
        return format.format(
                format instanceof MessageFormat && argument instanceof Object[] all ? shown(all) : argument);
    }

    private static @Nullable Object[] shown(@Nullable Object @Nullable [] arguments) {
        @Nullable Object[] shown = new Object[arguments == null ? 1 : arguments.length];
        for (int i = 0; arguments != null && i < shown.length; i++) {
            Object argument = arguments[i];
            shown[i] = argument == null || isFormattable(argument) ? argument : new Shown(argument);
        }
        return shown;
    }

    private static boolean isFormattable(Object argument) {
        return !(argument instanceof Enum)
                && Identities.isPlainValue(argument)
                && (argument instanceof Number
                        || argument instanceof Boolean
                        || argument instanceof Character
                        || argument instanceof TemporalAccessor);
    }
}
