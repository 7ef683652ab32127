package idem.api.data;

import idem.api.InvalidInputException;
import idem.api.spi.RecordTypes;
import idem.api.spi.Spellings;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Makes values of {@linkplain RecordTypes given types} out of JSON. Each method is told what a message should call the value. */
final class JsonBinder {
    private static final Pattern DECIMAL = Pattern.compile("[-+]?(?:\\d+(?:\\.\\d*)?|\\.\\d+)(?:[eE][-+]?\\d+)?");

    private final JsonScanner in;
    private final boolean ignoresOthers;

    JsonBinder(JsonScanner in, boolean ignoresOthers) {
        this.in = in;
        this.ignoresOthers = ignoresOthers;
    }

    @Nullable
    Object value(Object[] type, String what) {
        Class<?> raw = (Class<?>) type[0];
        if (mayBeAbsent(raw) && in.take("null")) {
            return absent(raw);
        } else if (raw == Object.class) {
            return anything(what);
        } else if (raw == Optional.class) {
            return Optional.ofNullable(value(argument(type, 1), what));
        } else if (raw.isRecord()) {
            return record(raw, what);
        } else if (raw == Map.class) {
            return map(argument(type, 1), argument(type, 2), what);
        } else if (raw == List.class) {
            return list(argument(type, 1), what);
        } else if (raw == Set.class) {
            return new LinkedHashSet<>(list(argument(type, 1), what));
        } else if (raw.isArray()) {
            return RecordTypes.arrayOf(
                    raw.getComponentType(), list(argument(type, 1), what).toArray());
        } else if (raw == boolean.class || raw == Boolean.class) {
            require(in.peek() == 't' || in.peek() == 'f', what, "true or false");
            return anything(what);
        }
        boolean isNumber = raw.isPrimitive() || Number.class.isAssignableFrom(raw);
        require(isNumber ? isAtNumber() : in.peek() == '"', what, isNumber ? "a number" : "a string");
        return scalar(raw, isNumber ? in.number() : in.string(), what);
    }

    private Object anything(String what) {
        if (in.peek() == '{') {
            return map(RecordTypes.of(String.class), RecordTypes.of(Object.class), what);
        } else if (in.peek() == '[') {
            return list(RecordTypes.of(Object.class), what);
        } else if (in.peek() == '"') {
            return in.string();
        } else if (isAtNumber()) {
            return scalar(BigDecimal.class, in.number(), what);
        } else if (in.take("true")) {
            return true;
        } else if (in.take("false")) {
            return false;
        }
        throw in.expected("a value");
    }

    private List<@Nullable Object> list(Object[] element, String what) {
        require(in.peek() == '[', what, "a list");
        List<@Nullable Object> elements = new ArrayList<>();
        String each = "each of " + what;
        for (boolean more = in.open("]"); more; more = in.more("]")) {
            elements.add(value(element, each));
        }
        return elements;
    }

    private Object map(Object[] keyType, Object[] valueType, String what) {
        require(in.peek() == '{', what, "an object");
        Map<Object, @Nullable Object> map = new LinkedHashMap<>();
        for (boolean more = in.open("}"); more; more = in.more("}")) {
            String name = in.member();
            Object key = key((Class<?>) keyType[0], name, "each name in " + what);
            if (map.containsKey(key)) {
                throw in.invalid(in.line(), name + " is given twice");
            }
            map.put(key, value(valueType, name));
        }
        return map;
    }

    /** Java's own parsers would also take 7d or 0x1p3 for a number. */
    private Object key(Class<?> type, String name, String what) {
        if (Number.class.isAssignableFrom(type)
                && (name.length() > JsonScanner.LONGEST_NUMBER
                        || !DECIMAL.matcher(name).matches())) {
            throw mustBe(what, "a number", name);
        }
        return scalar(type, name, what);
    }

    private Object record(Class<?> type, String what) {
        require(in.peek() == '{', what, "an object");
        int line = in.line();
        List<String> names = Arrays.asList(RecordTypes.names(type));
        @Nullable Object[] components = new Object[names.size()];
        boolean[] given = new boolean[names.size()];
        List<String> ignored = new ArrayList<>();
        for (boolean more = in.open("}"); more; more = in.more("}")) {
            String name = in.member();
            int at = componentFor(name, names);
            if (at < 0 && ignoresOthers) {
                ignored.add(name);
                var _ = value(RecordTypes.of(Object.class), name);
            } else if (at < 0 || given[at]) {
                throw in.invalid(
                        in.line(), name + (at < 0 ? " is none of " + String.join(", ", names) : " is given twice"));
            } else {
                given[at] = true;
                components[at] = value(RecordTypes.typeOf(type, at), name);
            }
        }
        for (int at = 0; at < given.length; at++) {
            if (!given[at]) {
                refuseDoubtful(ignored, names.get(at), line);
                Class<?> raw = (Class<?>) RecordTypes.typeOf(type, at)[0];
                if (!mayBeAbsent(raw)) {
                    throw in.invalid(line, what + " must have " + names.get(at));
                }
                components[at] = absent(raw);
            }
        }
        try {
            return RecordTypes.construct(type, components);
        } catch (RuntimeException e) {
            throw in.invalid(line, e.getMessage() == null || e.getMessage().isEmpty() ? e.toString() : e.getMessage());
        }
    }

    private Object scalar(Class<?> type, String text, String what) {
        String rule = "a number";
        try {
            if (type == String.class) {
                return text;
            } else if (type == BigDecimal.class) {
                return new BigDecimal(text);
            } else if (type == int.class || type == Integer.class) {
                rule = "a whole number of 32 bits";
                return new BigDecimal(text).intValueExact();
            } else if (type == long.class || type == Long.class) {
                rule = "a whole number of 64 bits";
                return new BigDecimal(text).longValueExact();
            } else if (type == double.class || type == Double.class) {
                rule = "a number that a double can hold";
                return finite(Double.parseDouble(text));
            } else if (type == float.class || type == Float.class) {
                rule = "a number that a float can hold";
                return finite(Float.parseFloat(text));
            } else if (type == LocalDate.class) {
                rule = "a date such as 2027-12-31";
                return LocalDate.parse(text);
            } else if (type == Instant.class) {
                rule = "an instant such as 2027-12-31T23:00:00Z";
                return Instant.parse(text);
            }
        } catch (ArithmeticException | NumberFormatException | DateTimeException _) {
            throw mustBe(what, rule, text);
        }
        if (!type.isEnum()) {
            throw new IllegalArgumentException(
                    what + " is a " + type.getSimpleName() + ", which can't be read from JSON");
        }
        Object constant = RecordTypes.constant(type, text.replace(' ', '_'));
        if (constant == null) {
            throw mustBe(what, RecordTypes.choices(type), text);
        }
        return constant;
    }

    private static Object finite(Number number) {
        if (!Double.isFinite(number.doubleValue())) {
            throw new NumberFormatException();
        }
        return number;
    }

    /** Returns the component that a member is for, or -1 if it is for none. */
    private int componentFor(String member, List<String> names) {
        if (names.contains(member)) {
            return names.indexOf(member);
        }
        int[] places = Spellings.matching(names, member);
        if (places.length > 1) {
            throw in.invalid(
                    in.line(),
                    member + " may be " + names.get(places[0]) + " or " + names.get(places[1])
                            + "; spell it as one of those");
        }
        return places.length == 0 ? -1 : places[0];
    }

    /** A member that was passed over may have been meant for a component that no other member is for. */
    private void refuseDoubtful(List<String> ignored, String component, int line) {
        int[] places = Spellings.doubtful(ignored, component);
        if (places.length > 0) {
            throw in.invalid(
                    line, ignored.get(places[0]) + " may or may not mean " + component + "; if it does, spell it so");
        }
    }

    private static Object[] argument(Object[] type, int number) {
        if (number >= type.length) {
            throw new IllegalArgumentException("a " + ((Class<?>) type[0]).getSimpleName()
                    + " needs its type arguments to be read from JSON; use an array, or make it a record's component");
        }
        return (Object[]) type[number];
    }

    private static boolean mayBeAbsent(Class<?> type) {
        return type == Optional.class
                || type == Object.class
                || type == Boolean.class
                || (Number.class.isAssignableFrom(type) && type != BigDecimal.class);
    }

    private static @Nullable Object absent(Class<?> type) {
        return type == Optional.class ? Optional.empty() : null;
    }

    private boolean isAtNumber() {
        return in.peek() == '-' || (in.peek() >= '0' && in.peek() <= '9');
    }

    private void require(boolean holds, String what, String rule) {
        if (!holds) {
            throw in.invalid(in.line(), what + " must be " + rule + ", but the text has " + in.upcoming());
        }
    }

    private InvalidInputException mustBe(String what, String rule, String text) {
        return in.invalid(in.line(), what + " must be " + rule + ", but is " + text);
    }
}
