package idem.verifier.runtime;

import java.text.Format;
import java.text.MessageFormat;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQuery;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.IllegalFormatConversionException;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The JDK's formatting, without the host's line separator, and without addresses. */
@SuppressWarnings("AnnotateFormatMethod")
public final class Formats {
    private static final Pattern SPECIFIER = Pattern.compile("%[-#+ 0,(<$.\\d]*[a-zA-Z%]");
    private static final Pattern CONVERSION =
            Pattern.compile("%(?:(?<index>\\d+)\\$)?(?<flags>[-#+ 0,(<]*)[.\\d]*(?<conversion>[tT]?[a-zA-Z%])");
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

    /** Stands in for one that {@code %t} can read as well, such as a month. */
    private record ShownTime(TemporalAccessor value) implements TemporalAccessor {
        @Override
        public boolean isSupported(TemporalField field) {
            return value.isSupported(field);
        }

        @Override
        public long getLong(TemporalField field) {
            return value.getLong(field);
        }

        @Override
        public int get(TemporalField field) {
            return value.get(field);
        }

        @Override
        public <R> R query(TemporalQuery<R> query) {
            return value.query(query);
        }

        @Override
        public String toString() {
            return Texts.of(value);
        }

        @Override
        public int hashCode() {
            return Hashes.of(value);
        }
    }

    /** Stands in for a list or an array, which a message may print whole or by its elements. */
    private static final class ShownList extends AbstractList<@Nullable Object> {
        private final Object value;
        private final List<?> elements;

        ShownList(Object value, List<?> elements) {
            this.value = value;
            this.elements = elements;
        }

        @Override
        public @Nullable Object get(int index) {
            return inMessage(elements.get(index));
        }

        @Override
        public int size() {
            return elements.size();
        }

        @Override
        public String toString() {
            return Texts.of(value);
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
        specifier.appendTail(portable);
        if (arguments == null) {
            return String.format(locale, portable.toString(), (Object[]) null);
        }
        try {
            return String.format(locale, portable.toString(), shown(arguments, Formats::inFormat));
        } catch (IllegalFormatConversionException e) {
            boolean ofStandIn = e.getArgumentClass() == Shown.class || e.getArgumentClass() == ShownTime.class;
            throw ofStandIn ? withoutStandIn(e, format, arguments) : e;
        }
    }

    /** The JDK names the class of the argument that did not fit, and must name that of the program's own. */
    private static IllegalFormatConversionException withoutStandIn(
            IllegalFormatConversionException thrown, String format, @Nullable Object[] arguments) {
        int unnumbered = 0;
        int index = 0;
        for (Matcher part = CONVERSION.matcher(format); part.find(); ) {
            String conversion = part.group("conversion");
            if (conversion.equals("%") || conversion.equals("n")) {
                continue;
            }
            if (!part.group("flags").contains("<")) {
                index = part.group("index") == null ? unnumbered++ : Integer.parseInt(part.group("index")) - 1;
            }
            Object argument = arguments[index];
            if (argument != null && !fits(conversion, argument)) {
                return new IllegalFormatConversionException(thrown.getConversion(), Identities.classOf(argument));
            }
        }
        return thrown;
    }

    private static boolean fits(String conversion, Object argument) {
        try {
            // Anything can be printed, and the program must not see that done twice.
            if (!conversion.matches("[bBhHsS]")) {
                var _ = String.format(Locale.US, "%" + conversion, inFormat(argument));
            }
            return true;
        } catch (IllegalFormatConversionException _) {
            return false;
        }
    }

    /** Replaces {@code MessageFormat.format}. */
    public static String message(String pattern, @Nullable Object @Nullable [] arguments) {
        return message(new MessageFormat(pattern, Locale.US), arguments);
    }

    /** Replaces {@code Format.format}. */
    public static String message(Format format, @Nullable Object argument) {
        return format.format(
                format instanceof MessageFormat && argument instanceof Object[] all
                        ? shown(all, Formats::inMessage)
                        : argument);
    }

    private static @Nullable Object[] shown(
            @Nullable Object @Nullable [] arguments, UnaryOperator<@Nullable Object> standIn) {
        @Nullable Object[] shown = new Object[arguments == null ? 1 : arguments.length];
        for (int i = 0; arguments != null && i < shown.length; i++) {
            shown[i] = standIn.apply(arguments[i]);
        }
        return shown;
    }

    private static @Nullable Object inFormat(@Nullable Object argument) {
        if (argument == null || isFormattable(argument)) {
            return argument;
        }
        return argument instanceof TemporalAccessor time ? new ShownTime(time) : new Shown(argument);
    }

    /** A message asks a number only for its value. */
    private static @Nullable Object inMessage(@Nullable Object argument) {
        return switch (argument) {
            case Number number -> number;
            case List<?> list -> new ShownList(list, list);
            case Object[] array -> new ShownList(array, Arrays.asList(array));
            case null, default -> inFormat(argument);
        };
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
