package idem.verifier.runtime;

import static java.lang.invoke.MethodType.methodType;

import idem.verifier.heap.RawFields;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Replaces the methods of {@link DateTimeFormatter} that parse. The JDK reads a text into a hash table whose keys are
 * fields, which hash by address, and then resolves, checks and prints them in that table's order. These methods take the
 * same two steps, and put the fields in the order of their names in between.
 */
public final class DateParsing {
    private static final int QUOTED_CHARS = 64;
    private static final Comparator<TemporalField> BY_NAME = Comparator.comparing(TemporalField::toString);

    private static final MethodHandle READ;
    private static final MethodHandle GET_FIELDS;
    private static final MethodHandle SET_FIELDS;
    private static final MethodHandle RESOLVE;

    static {
        try {
            Lookup lookup = RawFields.trustedLookup();
            Class<?> context = Class.forName("java.time.format.DateTimeParseContext");
            Class<?> parsed = Class.forName("java.time.format.Parsed");
            MethodHandle unresolved = lookup.findVirtual(context, "toUnresolved", methodType(parsed));
            READ = lookup.findVirtual(
                    DateTimeFormatter.class,
                    "parseUnresolved0",
                    methodType(context, CharSequence.class, ParsePosition.class));
            GET_FIELDS =
                    MethodHandles.filterArguments(lookup.findGetter(parsed, "fieldValues", Map.class), 0, unresolved);
            SET_FIELDS =
                    MethodHandles.filterArguments(lookup.findSetter(parsed, "fieldValues", Map.class), 0, unresolved);
            RESOLVE = lookup.findVirtual(
                    context, "toResolved", methodType(TemporalAccessor.class, ResolverStyle.class, Set.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK's java.time.format is not that of Java 25", e);
        }
    }

    private DateParsing() {}

    public static TemporalAccessor parse(DateTimeFormatter formatter, CharSequence text) {
        return parse(formatter, text, parsed -> parsed);
    }

    public static <T> T parse(DateTimeFormatter formatter, CharSequence text, TemporalQuery<T> query) {
        Objects.requireNonNull(formatter);
        Objects.requireNonNull(text, "text");
        Objects.requireNonNull(query, "query");
        try {
            return resolved(formatter, text).query(query);
        } catch (DateTimeParseException e) {
            throw e;
        } catch (RuntimeException e) {
            // This quotes what a program's query threw, so it must see no more than a program's handler would.
            Throwable cause = Exceptions.caught(e);
            throw new DateTimeParseException(failure(text) + ": " + cause.getMessage(), text, 0, cause);
        }
    }

    public static TemporalAccessor parseBest(
            DateTimeFormatter formatter, CharSequence text, TemporalQuery<?>[] queries) {
        Objects.requireNonNull(formatter);
        Objects.requireNonNull(text, "text");
        if (Objects.requireNonNull(queries, "queries").length < 2) {
            throw new IllegalArgumentException("At least two queries must be specified");
        }
        return parse(formatter, text, parsed -> firstAnswer(parsed, queries));
    }

    private static TemporalAccessor firstAnswer(TemporalAccessor parsed, TemporalQuery<?>[] queries) {
        for (TemporalQuery<?> query : queries) {
            try {
                return (TemporalAccessor) parsed.query(query);
            } catch (RuntimeException e) {
                // The next query is tried, unless this stands for a failure of the machine.
                var _ = Exceptions.caught(e);
            }
        }
        throw new DateTimeException("Unable to convert parsed text using any of the specified queries");
    }

    @SuppressWarnings("unchecked")
    private static TemporalAccessor resolved(DateTimeFormatter formatter, CharSequence text) {
        ParsePosition position = new ParsePosition(0);
        try {
            Object context = READ.invoke(formatter, text, position);
            requireAllRead(text, position);
            SET_FIELDS.invoke(context, sorted((Map<TemporalField, Long>) GET_FIELDS.invoke(context)));
            return (TemporalAccessor)
                    RESOLVE.invoke(context, formatter.getResolverStyle(), formatter.getResolverFields());
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static Map<TemporalField, Long> sorted(Map<TemporalField, Long> values) {
        List<TemporalField> fields = new ArrayList<>(values.keySet());
        fields.sort(BY_NAME);
        Map<TemporalField, Long> sorted = new LinkedHashMap<>();
        for (TemporalField field : fields) {
            sorted.put(field, values.get(field));
        }
        return sorted;
    }

    private static void requireAllRead(CharSequence text, ParsePosition position) {
        int error = position.getErrorIndex();
        int end = position.getIndex();
        if (error >= 0) {
            throw new DateTimeParseException(failure(text) + " at index " + error, text, error);
        } else if (end < text.length()) {
            throw new DateTimeParseException(failure(text) + ", unparsed text found at index " + end, text, end);
        }
    }

    private static String failure(CharSequence text) {
        String quoted =
                text.length() > QUOTED_CHARS ? Texts.of(text.subSequence(0, QUOTED_CHARS)) + "..." : Texts.of(text);
        return "Text '" + quoted + "' could not be parsed";
    }
}
